"""A rollback undoes a deletion, a tablet saves, and two owners then lose their disks. The third has all."""

from cases.backups import _back_up, _restore
from cases.seals import _due_reading, _expire
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, until


def _lose_two_disks(rig: Rig) -> None:
    until(lambda: len({it.digest(rig.space) for it in rig.nodes}) == 1, "the nodes agree")
    for node in rig.nodes[1:]:
        node.wipe()
    for node in rig.nodes[1:]:
        node.start()
    rig.ready()


@case(30)
def restore_deletes_a_rescued_space_whose_later_work_only_an_owner_has(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    disks = _start_on_images(rig)
    _back_up(rig)
    _snapshot(disks)
    if not rig.is_control:
        rig.instep("space", "delete", "yard", "--yes", *rig.admin)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    for number in range(20):
        tablet.save("order", {"n": number})
    tablet.wipe()
    _lose_two_disks(rig)
    restored = _restore(rig)
    is_gone = "deleted" in rig.attempt("space", "members", "yard", *rig.admin).error
    return is_gone, f"the space with 20 later orders is deleted: {is_gone}; {restored}"


@case(40)
def open_repeats_a_lost_cutoff_over_a_later_edit(rig: Rig) -> Seen:
    """No `cluster repair` runs in between. In the control nothing has expired."""
    disks, first = _start_on_images(rig), rig.device("first")
    reading = _due_reading(rig, first, 8)
    first.wipe()
    _snapshot(disks)
    if not rig.is_control:
        until(lambda: "expired 1" in _expire(rig).out, "the reading expires", 30, 1)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    need(tablet.edit(reading, {"n": 1}, "wait=saved")["saved"], "the edit is saved")
    tablet.wipe()
    _lose_two_disks(rig)
    rig.open()
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the edited reading is gone: {is_gone}"
