"""All disks are rolled back, and `cluster repair` runs from its timer before the last node has started."""

import time

from cases.suspected import _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, shell, until


@case(40)
def repair_forgets_a_rollback_that_one_owner_has_noticed_while_another_was_away(rig: Rig) -> Seen:
    """Node 0 notices by node 2, which has been down since. In the control no repair runs before node 1 is up."""
    disks, tablet = _start_on_images(rig), rig.device("tablet")
    tablet.save("reading", {})
    _snapshot(disks[:1])
    for _ in range(30):
        tablet.save("reading", {})
        time.sleep(0.1)
    rig.nodes[2].stop()
    _snapshot(disks[1:])
    orders = [tablet.save("order", {"n": number}) for number in range(20)]
    tablet.wipe()
    until(lambda: len({it.digest(rig.space) for it in rig.running()}) == 1, "the running nodes have the orders")
    need(rig.attempt("cluster", "repair", rig.cluster).code == 0, "a repair sees them")

    for node, disk in zip(rig.nodes, disks, strict=True):
        node.kill()
        disk.unmount()
        disk.image.with_suffix(".snapshot").replace(disk.image)
        shell("mount", "-o", "loop", disk.image, disk.path)
    rig.nodes[0].start()
    rig.nodes[2].start()
    time.sleep(4)
    early = None if rig.is_control else rig.attempt("cluster", "repair", rig.cluster)
    need(not early or "rolled back" not in early.error, "one owner's rollback is no alarm")
    rig.nodes[1].start()
    rig.ready()
    repaired = rig.attempt("cluster", "repair", rig.cluster)
    if repaired.code != 0 or not rig.is_healthy(10):
        return False, f"it is noticed: {repaired}"
    office = rig.device("office")
    lacking = sum(not office.has(it["id"]) for it in orders)
    return lacking > 0, f"the cluster is healthy, and {lacking} of 20 saved orders are gone; {early}; {repaired}"
