"""A dial that is only slow counts as no network, for the start of an id."""

import time

from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import now


@case(30)
def a_pin_by_prefix_gives_up_although_a_farther_network_is_back(rig: Rig) -> Seen:
    """The tablet comes back on a link with round trips of 1 s. In the control it is given the whole id."""
    rig.start()
    link = Link()
    office, tablet = rig.device("office"), rig.device("tablet", ["order"], link=link)
    rig.offline(tablet)
    link.cut()
    time.sleep(15)
    photo = office.save("photo", {"caption": "Axle"})["id"]
    link.rtt = 1
    rig.online(tablet)
    began = now()
    ran = rig.attempt("pin", photo if rig.is_control else photo[:10], "--device", tablet.data)
    return ran.code != 0, f"it exits with {ran.code} after {now() - began:.1f} s {ran.error.splitlines()[:1]}"
