"""Each node in turn is put back on a copy of its folder, and catches up."""

from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(30)
def repair_calls_for_a_restore_after_each_node_has_caught_up_from_a_copy(rig: Rig) -> Seen:
    """Nothing is lost. In the control only two nodes are put back."""
    nodes, tablet = rig.start(), rig.device("tablet")
    rig.back_up()
    orders = [tablet.save("order", {"n": number}) for number in range(20)]
    tablet.wipe()
    until(lambda: len({it.digest(rig.space) for it in nodes}) == 1, "all nodes have the orders")
    rig.instep("cluster", "repair", rig.cluster)
    for node in nodes[rig.is_control :]:
        node.wipe()
        node.restore()
        node.start("--recover")
        rig.ready()
        need(rig.is_healthy(30), "it has caught up")
    office = rig.device("office")
    need(all(office.has(it["id"]) for it in orders), "nothing is lost")
    repaired = rig.attempt("cluster", "repair", rig.cluster)
    return repaired.code != 0, str(repaired)
