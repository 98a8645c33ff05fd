"""A link becomes thin while its connection lasts, and the node still goes by the old rate."""

import time

from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import after, waited

OBJECTS, KBIT = 100, 20
# New objects' heads take 50 bytes each, which comes on top of the minute.
LIMIT_S = 60 + OBJECTS * 50 * 8 / (KBIT * 1000)


@case(130)
def heads_wait_behind_content_once_a_fast_link_has_become_thin(rig: Rig) -> Seen:
    """The link falls to 20 kbit/s, and 10 s later 800 kB are saved. In the control the tablet restarts in between."""
    nodes = rig.start()
    office, link = rig.device("office"), Link(rtt=0.05)
    tablet = rig.device("tablet", ["order"], link=link)
    office.fill("order", 500, 8000)
    office.flush()
    tablet.sync()
    link.kbit = KBIT
    if rig.is_control:
        tablet.restart()
    time.sleep(10)
    office.fill("order", OBJECTS, 8000)
    office.sync()
    digest = office.status()["digest"]
    took = waited(lambda: tablet.status()["digest"] == digest == nodes[0].digest(rig.space), 150, 0.5)
    return took > LIMIT_S, f"once writes had stopped, the digests agreed {after(took)}"
