"""A tablet that keeps photos for the backup is away during a restore, and until after the next run."""

import os

from cases.backups import _back_up, _lacking, _open, _rebuild, _restore
from cases.kept_photos import _photographer
from cases.renewals import _pace
from catalogue import Seen, case
from network import Link
from processes import Device, Json
from rig import Rig
from waits import need, until


def _take_photos(rig: Rig, tablet: Device) -> list[Json]:
    _back_up(rig)
    photos = [tablet.save("photo", os.urandom(30_000)) for _ in range(10)]
    tablet.sync()
    until(lambda: not tablet.has(photos[-1]["id"]), "the photos are out of sight")
    return photos


def _returns_after_a_run(rig: Rig, tablet: Device, photos: list[Json]) -> Seen:
    """In the control no run comes between `open` and its return."""
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    if not rig.is_control:
        _back_up(rig)
    _pace(tablet, "live")
    tablet.sync()
    tablet.flush()
    lacking = _lacking(rig, photos)
    return lacking > 0, f"{lacking} of 10 saved photos have not come back; refused: {tablet.status()['refused']}"


def _distant_photographer(rig: Rig) -> Device:
    tablet = rig.device("tablet", ["order"], link=Link(rtt=0.05))
    tablet.ok("PUT", tablet.base, {"types": ["order"], "on_demand": ["photo"]})
    tablet.sync()
    return tablet


@case(30)
def tablet_frees_lost_photos_for_a_backup_of_the_restored_cluster(rig: Rig) -> Seen:
    """All nodes lose their disks. The tablet has written one order while it was away."""
    nodes = rig.start()
    tablet = _photographer(rig)
    photos = _take_photos(rig, tablet)
    _pace(tablet, "paused")
    tablet.create("order", {"n": 1})
    for node in nodes:
        node.wipe()
    for node in nodes:
        node.start()
    rig.ready()
    return _returns_after_a_run(rig, tablet, photos)


@case(30)
def tablet_frees_lost_photos_for_a_backup_of_the_rebuilt_cluster(rig: Rig) -> Seen:
    """The tablet has saved at more than one node, and has written one order while it was away."""
    nodes = rig.start()
    tablet = _distant_photographer(rig)
    photos = _take_photos(rig, tablet)
    for node in nodes:
        node.stop()
        tablet.save("order", {"n": 0})
        node.start()
        rig.ready()
    tablet.sync()
    _pace(tablet, "paused")
    tablet.create("order", {"n": 1})
    _rebuild(rig)
    return _returns_after_a_run(rig, tablet, photos)
