"""On-demand writes that a tablet keeps until a backup has them."""

import os
import time

from cases.backups import _back_up, _lacking, _open, _rebuild, _restore
from catalogue import Seen, case
from disks import Disk
from processes import Device
from rig import Rig
from waits import NEVER, need, waited

MIB = 1 << 20


def _photographer(rig: Rig, disk: Disk | None = None) -> Device:
    tablet = rig.device("tablet", ["order"], disk=disk)
    tablet.ok("PUT", tablet.base, {"types": ["order"], "on_demand": ["photo"]})
    tablet.sync()
    return tablet


@case(40)
def a_restore_loses_a_photo_that_was_saved_by_a_node_that_had_missed_a_backup(rig: Rig) -> Seen:
    """A node is down during a run. Afterwards it saves a photo, and another node an order. In the control it is up."""
    absent, *others = rig.start()
    _back_up(rig)
    if not rig.is_control:
        absent.stop()
    _back_up(rig)
    absent.restart()
    need(rig.is_healthy(60), "the cluster is healthy")
    tablet = _photographer(rig)
    rig.firewall.cut(tablet, others, resets=True)
    photo = tablet.save("photo", os.urandom(100_000))
    tablet.sync()
    waited(lambda: not tablet.has(photo["id"]), 5)
    rig.firewall.heal(tablet, others)
    absent.stop()
    order = tablet.save("order", {"n": 1})
    tablet.sync()
    _restore_with(rig, tablet)
    lacking = _lacking(rig, [photo, order])
    return lacking > 0, f"{lacking} of an order and its photo have not come back"


def _take_photos(rig: Rig) -> tuple[Device, Disk]:
    """Each is saved before the next. In the control the cluster has never been backed up."""
    rig.start()
    if not rig.is_control:
        _back_up(rig)
    disk = rig.disk(Disk, 640)
    tablet = _photographer(rig, disk)
    for _ in range(44):
        tablet.save("photo", os.urandom(8 * MIB))
        tablet.sync()
    time.sleep(3)
    return tablet, disk


@case(60, needs_room=True)
def saved_photos_leave_no_room_for_a_large_write(rig: Rig) -> Seen:
    tablet, disk = _take_photos(rig)
    free, film = disk.free() // MIB, os.urandom(300 * MIB)
    replies = []

    def is_taken() -> bool:
        replies.append(tablet.call("POST", f"{tablet.base}/objects?type=photo", film))
        return replies[-1][0] < 300

    waited(is_taken, 20, 2)
    return replies[0][0] >= 300, f"{free} MiB are free; {len(replies)} tries to write 300 MiB end with {replies[-1]}"


@case(60, needs_room=True)
def saved_photos_leave_no_room_for_selected_content(rig: Rig) -> Seen:
    tablet, disk = _take_photos(rig)
    order = rig.device("office", ["order"]).save("order", os.urandom(300 * MIB))["id"]
    took = waited(lambda: tablet.has(order), 30)
    return took == NEVER, f"{disk.free() // MIB} MiB are free; it comes after {took} s: {tablet.status()['problem']}"


def _restore_with(rig: Rig, tablet: Device) -> None:
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    tablet.wake()
    need(tablet.syncs(60), "the tablet returns")
    tablet.flush()


@case(30)
def a_restore_loses_a_photo_that_was_saved_by_a_refilled_node(rig: Rig) -> Seen:
    """The tablet's first save goes to a node that was wiped after the backup. In the control it was only stopped."""
    refilled, *others = rig.start()
    _back_up(rig)
    refilled.stop()
    if not rig.is_control:
        refilled.wipe()
    refilled.start()
    need(rig.is_healthy(60), "the cluster is healthy")
    tablet = _photographer(rig)
    rig.firewall.cut(tablet, others, resets=True)
    photo = tablet.save("photo", os.urandom(100_000))
    tablet.sync()
    waited(lambda: not tablet.has(photo["id"]), 5)
    rig.firewall.heal(tablet, others)
    _restore_with(rig, tablet)
    lacking = _lacking(rig, [photo])
    return lacking > 0, f"{lacking} photo has not come back"


@case(40)
def a_tablet_gives_up_all_kept_photos_when_a_few_would_do(rig: Rig) -> Seen:
    """Its free space falls just below 256 MiB. In the control it stays just above."""
    rig.start()
    _back_up(rig)
    disk = rig.disk(Disk, 340)
    tablet = _photographer(rig, disk)
    photos = [tablet.save("photo", os.urandom(2 * MIB)) for _ in range(20)]
    tablet.sync()
    time.sleep(2)
    disk.fill((262 if rig.is_control else 255) * MIB)
    time.sleep(3)
    tablet.sync()
    free = disk.free() // MIB
    _restore_with(rig, tablet)
    lacking = _lacking(rig, photos)
    return lacking > 5, f"{lacking} of 20 photos have not come back, and {free} MiB were free"
