"""A space that could not serve a tablet during its visit passes for one that the tablet has left."""

import json
import time

from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(30)
def a_tablet_is_listed_as_in_step_after_a_visit_that_one_space_missed(rig: Rig) -> Seen:
    """Two owners of one of its spaces are down while it is on, and return afterwards. In the control none is down."""
    nodes = rig.start(5)
    first = rig.owners()
    absent = [node for node in nodes if node not in first]
    second = next(it for it in map(rig.new_space, map("site{}".format, range(99))) if {*absent} < {*rig.owners(it)})
    office, tablet = (rig.device(name, spaces=[rig.space, second]) for name in ("office", "tablet"))
    # Each device draws its own order of owners. This one is to be served by the node that both spaces have.
    rig.firewall.cut(tablet, [node for node in first if node not in rig.owners(second)], resets=True)
    tablet.stop()
    order = office.at(second).save("order", {"title": "Stop work"})["id"]
    saved_ms = time.time() * 1000
    down = [] if rig.is_control else absent
    for node in down:
        node.stop()
    time.sleep(12)
    tablet.start()
    until(lambda: tablet.status()["in_step"], "the tablet is in step in the first space")
    time.sleep(3)
    has_order = tablet.at(second).has(order)
    tablet.stop()
    for node in down:
        node.start()
    need(rig.is_healthy(30), "the cluster is healthy")
    listed = json.loads(rig.instep("cluster", "devices", rig.cluster, "--json"))
    later = (next(it for it in listed if it["id"] == tablet.id)["last_in_step_ms"] - saved_ms) / 1000
    return later > 0 and not has_order, f"it is listed as in step {later:.0f} s after a save; it has that: {has_order}"
