"""Saved edits of on-demand objects, which only their author has kept for the backup."""

import time

from cases.backups import _back_up, _open, _restore
from cases.kept_photos import _photographer, _restore_with
from cases.renewals import _pace
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import need, until


def _unpin(tablet: Device, photo: str) -> None:
    tablet.sync()
    tablet.ok("DELETE", f"{tablet.base}/objects/{photo}/pin")
    until(lambda: not tablet.has(photo), "the photo is out of sight")


def _has_caption(rig: Rig, tablet: Device, photo: str) -> Seen:
    for _ in range(2):
        time.sleep(1)
        tablet.sync()
    value = rig.device("newcomer").get(photo)["value"]
    return "caption" not in value, f"the value is {value}; refused: {tablet.status()['refused']}"


@case(30)
def restore_loses_a_kept_edit_beside_one_that_the_backup_has(rig: Rig) -> Seen:
    """The tablet edits offline, and the office meanwhile, before the backup. In the control the office does not."""
    rig.start()
    tablet, office = _photographer(rig), rig.device("office")
    photo = tablet.save("photo", {"n": 0})["id"]
    tablet.pin(photo)
    tablet.sync()
    office.sync()
    _pace(tablet, "paused")
    tablet.edit(photo, {"caption": "pump"})
    if not rig.is_control:
        need(office.edit(photo, {"seen": True}, "wait=saved")["saved"], "the office's edit is saved")
    office.wipe()
    _back_up(rig)
    _pace(tablet, "live")
    _unpin(tablet, photo)
    _restore_with(rig, tablet)
    return _has_caption(rig, tablet, photo)


@case(30)
def tablet_frees_a_lost_edit_that_waits_for_its_parent(rig: Rig) -> Seen:
    """The office has that parent, and returns after a run of the backup. In the control there is no such run."""
    nodes = rig.start()
    tablet, office = _photographer(rig), rig.device("office")
    photo = tablet.save("photo", {"n": 0})["id"]
    _back_up(rig)
    office.sync()
    need(office.edit(photo, {"seen": True}, "wait=saved")["saved"], "the office's edit is saved")
    office.stop()
    tablet.pin(photo)
    tablet.sync()
    tablet.edit(photo, {"caption": "pump"})
    _unpin(tablet, photo)
    # So that a second node has dated the edit.
    for node in nodes:
        node.stop()
        tablet.save("order", {"n": node.index})
        node.start()
        rig.ready()
    for node in nodes:
        node.wipe()
    for node in nodes:
        node.start()
    rig.ready()
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    tablet.wake()
    tablet.sync()
    if not rig.is_control:
        _back_up(rig)
    tablet.save("order", {})
    tablet.sync()
    office.start()
    office.sync()
    office.flush()
    return _has_caption(rig, tablet, photo)
