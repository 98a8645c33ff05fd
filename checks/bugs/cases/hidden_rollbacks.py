"""All disks are rolled back to before the last `cluster repair`, and the next one says nothing."""

import time
from collections.abc import Sequence

from cases.backups import _back_up, _open, _restore
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from disks import Ext4
from processes import Device
from rig import Rig
from waits import need, until


def _save_and_roll_back(rig: Rig, disks: Sequence[Ext4], tablet: Device) -> Seen:
    orders = [tablet.save("order", {"n": number}) for number in range(20)]
    tablet.wipe()
    until(lambda: len({it.digest(rig.space) for it in rig.running()}) == 1, "the running nodes have the orders")
    need(rig.attempt("cluster", "repair", rig.cluster).code == 0, "a repair sees them")
    _roll_back(rig, disks)
    repaired = rig.attempt("cluster", "repair", rig.cluster)
    if repaired.code != 0 or not rig.is_healthy(10):
        return False, f"it is noticed: {repaired}"
    office = rig.device("office")
    lacking = sum(not office.has(it["id"]) for it in orders)
    return lacking > 0, f"the cluster is healthy, and {lacking} of 20 saved orders are gone; {repaired}"


@case(20)
def repair_misses_a_rollback_to_before_the_last_opening(rig: Rig) -> Seen:
    """The snapshots are taken ahead of a restore. In the control they are taken after its `open`."""
    disks, tablet = _start_on_images(rig), rig.device("tablet")
    tablet.save("order", {})
    _back_up(rig)
    _snapshot(disks)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    if rig.is_control:
        rig.ready()
        _snapshot(disks)
    return _save_and_roll_back(rig, disks, tablet)


@case(30)
def repair_misses_a_rollback_to_snapshots_that_are_seconds_apart_beside_a_dead_owner(rig: Rig) -> Seen:
    """The first owner notices that it lacks what the second has seen. In the control nothing is saved in between."""
    disks, tablet = _start_on_images(rig), rig.device("tablet")
    rig.nodes[2].kill()
    tablet.save("reading", {})
    time.sleep(2)
    _snapshot(disks[:1])
    for _ in range(0 if rig.is_control else 30):
        tablet.save("reading", {})
        time.sleep(0.1)
    _snapshot(disks[1:])
    return _save_and_roll_back(rig, disks, tablet)
