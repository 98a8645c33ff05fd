"""`cluster rebuild` beside old nodes that still run. The program of 0.8.0 lies beside the one that is checked."""

from catalogue import Seen, case
from processes import FIRST_NODE_PORT, HOST, Device, Node
from rig import Rig
from waits import NEVER, need


@case(10)
def rebuild_takes_running_nodes_of_0_8_0_for_lost(rig: Rig) -> Seen:
    """The operator's machine has been upgraded, and the nodes have not. In the control, they have too."""
    new = rig.program
    if not rig.is_control:
        rig.program = new.with_name("instep-0.8.0")
    rig.start()
    tablet = rig.device("tablet")
    rig.program = new
    places = [f"{HOST}:{FIRST_NODE_PORT + at}" for at in range(3, 6)]
    rebuilt = rig.attempt("cluster", "rebuild", rig.cluster, *places, "--yes")
    tablet.save("order", {"n": 1})
    return rebuilt.code == 0, f"all three nodes run and save, and `rebuild` exits with {rebuilt.code}"


def _rebuild_out_of_reach(rig: Rig) -> tuple[list[Node], Device]:
    """Rebuilds and restores the cluster where its old nodes cannot be reached. Gives those, and their tablet."""
    old, tablet = list(rig.start()), rig.device("tablet")
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    for node in old:
        node.kill()
    rig.instep("cluster", "rebuild", rig.cluster, *(f"{HOST}:{FIRST_NODE_PORT + at}" for at in range(3, 6)), "--yes")
    for _ in old:
        new = rig.new_node()
        rig.firewall.part(new, old, resets=True)
        new.start()
    rig.ready()
    rig.instep("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes")
    return old, tablet


def _saves_apart(rig: Rig, old: list[Node], tablet: Device) -> bool:
    for node in [] if rig.is_control else old:
        node.start()
    return tablet.time_to_save("order", {"n": 1}, 15) < NEVER


@case(30)
def rebuilt_cluster_is_opened_beside_old_nodes_that_the_operator_can_reach(rig: Rig) -> Seen:
    """The old nodes start again, out of the new ones' reach. In the control they stay off."""
    old, tablet = _rebuild_out_of_reach(rig)
    saves_apart = _saves_apart(rig, old, tablet)
    opened = rig.attempt("cluster", "open", rig.cluster)
    return opened.code == 0 and saves_apart, f"the old nodes save: {saves_apart}; `open` said: {opened.error[:120]}"


@case(30)
def what_old_nodes_save_out_of_everybodys_reach_is_not_restored_from_their_folders(rig: Rig) -> Seen:
    """They start again once the new cluster is open, and cannot know of it. In the control they stay off."""
    old, tablet = _rebuild_out_of_reach(rig)
    rig.instep("cluster", "open", rig.cluster)
    need(_saves_apart(rig, old, tablet) or rig.is_control, "the old nodes save")
    tablet.wipe()
    for node in old:
        node.stop()
    rig.instep("cluster", "restore", rig.cluster, *(node.data for node in old), "--yes")
    rig.instep("cluster", "status", rig.cluster)
    rig.instep("cluster", "open", rig.cluster)
    held = rig.device("office").held("order")
    return held != (0 if rig.is_control else 1), f"the new cluster has {held} orders"
