"""`cluster rebuild` beside a cluster of an earlier release, whose program lies beside the one that is checked."""

from catalogue import Seen, case
from processes import FIRST_NODE_PORT, HOST
from rig import Rig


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
