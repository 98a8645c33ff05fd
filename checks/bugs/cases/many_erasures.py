"""What erasures leave in a node's memory."""

from catalogue import Seen, case
from rig import Rig

OBJECTS = 200_000


@case(90)
def node_keeps_each_erasure_in_memory(rig: Rig) -> Seen:
    """It is measured after a start, with all the objects and then with their purges. In the control one is erased."""
    node, writer = rig.start()[0], rig.device("writer")
    objects = [it["id"] for it in writer.fill("order", OBJECTS, 8)]
    writer.flush()
    writer.wipe()

    def memory_after_a_start() -> int:
        # The first start may have to index the end of the log again.
        for _ in range(2):
            node.restart()
            rig.ready()
        return node.memory_mb()

    before, listed = memory_after_a_start(), rig.folder / "objects"
    listed.write_text("\n".join(objects[:1] if rig.is_control else objects))
    rig.instep("space", "erase", rig.space, "--from", listed, "--yes", *rig.admin)
    grown = memory_after_a_start() - before
    return grown > 20, f"the node takes {grown} MiB more than its {before}, or {(grown << 20) // OBJECTS} bytes each"
