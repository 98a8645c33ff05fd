"""A deletion is undone by a rollback, tablets go on saving, and the space later closes for another reason."""

from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import until


def _opens_after_a_rescue(rig: Rig, puts_folders_back: bool) -> Seen:
    disks = _start_on_images(rig)
    _snapshot(disks)
    if not rig.is_control:
        rig.instep("space", "delete", "yard", "--yes", *rig.admin)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    for number in range(20):
        tablet.save("order", {"n": number})
    tablet.wipe()
    until(lambda: len({it.digest(rig.space) for it in rig.nodes}) == 1, "all nodes have the orders")
    if puts_folders_back:
        rig.back_up()
        rig.restore(rig.nodes)
    else:
        for node in rig.nodes[1:]:
            node.wipe()
        for node in rig.nodes[1:]:
            node.start()
        rig.ready()
    shown = rig.instep("cluster", "status", rig.cluster)
    opened = rig.attempt("cluster", "open", rig.cluster)
    is_gone = "deleted" in rig.attempt("space", "members", "yard", *rig.admin).error
    return is_gone, f"20 later orders are deleted: {is_gone}; the status warned of it: {'delet' in shown}; {opened}"


@case(30)
def open_deletes_a_rescued_space_after_two_disks_are_lost(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    return _opens_after_a_rescue(rig, puts_folders_back=False)


@case(30)
def open_deletes_a_rescued_space_after_later_folders_are_put_back(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    return _opens_after_a_rescue(rig, puts_folders_back=True)
