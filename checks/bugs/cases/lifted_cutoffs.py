"""A cutoff that a restore has lost, and that no later expiry repeats."""

import shutil
import time

from cases.following import _follow, _wait_for_the_backup
from cases.seals import _expire, _retain
from cases.stranded_edits import _back_up_and_expire, _come_back, _restore_with_the_old_folder
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import need, until


def _lift_and_restore(rig: Rig, tablet: Device, restarts: bool) -> Seen:
    """In the control the rule is not lifted."""
    need((_expire(rig) if rig.is_control else _retain(rig, "forever")).code == 0, "the command succeeds")
    tablet.sync()
    need(not tablet.held("reading"), "the reading has expired")
    tablet.stop()
    _restore_with_the_old_folder(rig, restarts)
    _come_back(rig, tablet)
    for _ in range(2):
        time.sleep(4)
        _expire(rig)
    held = rig.device("office").held("reading")
    return held > 0, f"expired readings that are back after two more runs of `cluster expire`: {held}"


def _expire_after_a_backup(rig: Rig) -> Device:
    rig.start()
    tablet = rig.device("tablet")
    _back_up_and_expire(rig, tablet)
    return tablet


@case(30)
def expired_object_is_back_for_good_if_its_rule_was_lifted_before_the_restore(rig: Rig) -> Seen:
    return _lift_and_restore(rig, _expire_after_a_backup(rig), restarts=False)


@case(30)
def expired_object_is_back_for_good_if_the_restored_nodes_have_restarted(rig: Rig) -> Seen:
    return _lift_and_restore(rig, _expire_after_a_backup(rig), restarts=True)


def _edit_and_expire_after_a_backup(rig: Rig, follows: bool = False) -> tuple[Device, str]:
    rig.start()
    tablet = rig.device("tablet")
    need(_retain(rig, "4s").code == 0, "the rule is set")
    tablet.sync()
    reading = tablet.save("reading", {"n": 0})["id"]
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, rig.folder / "copy")
    follower = _follow(rig) if follows else None
    need(tablet.edit(reading, {"n": 1}, "wait=saved")["saved"], "the edit is saved")
    until(lambda: "expired 1" in _expire(rig).out, "the reading expires", 30, 1)
    if follower:
        _wait_for_the_backup(rig)
        follower.kill()
    return tablet, reading


@case(30)
def expired_object_is_back_for_good_if_the_backup_lacks_its_last_edit(rig: Rig) -> Seen:
    return _lift_and_restore(rig, _edit_and_expire_after_a_backup(rig)[0], restarts=False)


@case(30)
def expired_object_is_back_although_the_backup_has_followed(rig: Rig) -> Seen:
    return _lift_and_restore(rig, _edit_and_expire_after_a_backup(rig, follows=True)[0], restarts=True)


@case(30)
def expired_object_that_an_older_backup_brings_back_cannot_be_erased(rig: Rig) -> Seen:
    """A stated limit, and its way out. In the control the rule stands, so the object expires again by itself."""
    tablet, reading = _edit_and_expire_after_a_backup(rig)
    is_back, _ = _lift_and_restore(rig, tablet, restarts=True)
    need(is_back != rig.is_control, "the reading is back only if its rule was lifted")
    if is_back:
        rig.instep("space", "erase", rig.space, reading, "--yes", *rig.admin)
    is_left = rig.device("checker").has(reading)
    return is_left, f"a new device can still read it: {is_left}"
