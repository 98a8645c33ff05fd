"""A dial from a time without a network keeps out every later one that is slow."""

import time

from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import now


@case(50)
def a_fetch_gives_up_on_a_farther_network_after_a_silent_outage(rig: Rig) -> Seen:
    """After 8 s the tablet gets round trips of 2 s. The outage's dials stay silent, or in the control are reset."""
    rig.start()
    link = Link()
    office, tablet = rig.device("office"), rig.device("tablet", link=link)
    link.go_silent(rig.nodes)
    order = office.save("order", {"title": "Renew clip"})["id"]
    time.sleep(8)
    link.rtt, link.dark = 2, set()
    if rig.is_control:
        link.cut()
    began = now()
    status, reply = tablet.call("POST", f"{tablet.base}/objects/{order}/fetch?timeout_ms=100000")
    return status != 200, f"the fetch gives {reply.get('message', 'the order')!r} after {now() - began:.1f} s"
