"""Folders are put back from before one node was added and another removed."""

from catalogue import Seen, case
from rig import Rig
from waits import need, waited


@case(60)
def removed_node_never_recovers_once_old_folders_are_put_back(rig: Rig) -> Seen:
    """No node is replaced, and no key has leaked. In the control none is removed."""
    nodes = rig.start()
    rig.back_up()
    rig.instep("cluster", "add-node", rig.cluster, rig.next_address(), "--no-wait")
    rig.new_node().start()
    need(rig.is_healthy(60), "the node is added")
    if not rig.is_control:
        rig.instep("cluster", "remove-node", rig.cluster, 1)
    for node in rig.nodes:
        node.wipe()
    for node in nodes:
        node.restore()
        node.start("--recover")
    waited(lambda: all(node.is_ready() for node in nodes), 20)
    rig.instep("cluster", "status", rig.cluster)
    rig.instep("cluster", "remove-node", rig.cluster, 3)
    opened = rig.attempt("cluster", "open", rig.cluster)
    return opened.code != 0, str(opened)
