"""The status on a link whose round trips have grown."""

import time

from catalogue import Seen, case
from network import Link
from rig import Rig


@case(45)
def an_idle_tablet_is_no_longer_in_step_once_its_link_gets_far(rig: Rig) -> Seen:
    """Round trips grow to 5 s on a connection that lasts. In the control they grow to 2 s."""
    rig.start()
    link = Link()
    tablet = rig.device("tablet", ["order"], link=link)
    link.rtt = 2 if rig.is_control else 5
    out_of_step = 0
    for _ in range(200):
        status = tablet.status()
        out_of_step += not status["in_step"]
        time.sleep(0.2)
    return out_of_step > 0, f"out of step at {out_of_step} of 200 looks; problem: {status['problem']!r}"
