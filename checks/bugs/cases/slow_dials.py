"""A dial that is only slow counts as no network."""

import os
import time

from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import now, until

ROW = {"state": "open", "due": 2}


@case(30)
def a_fetch_gives_up_although_a_farther_network_is_back(rig: Rig) -> Seen:
    """The tablet leaves its depot, and later gets a link with round trips of 1 s. In the control they take 0.2 s."""
    rig.start()
    link = Link()
    office, tablet = rig.device("office"), rig.device("tablet", link=link)
    rig.offline(tablet)
    link.cut()
    time.sleep(15)
    order = office.save("order", {"title": "Renew clip"})["id"]
    link.rtt = 0.2 if rig.is_control else 1
    rig.online(tablet)
    began = now()
    status, reply = tablet.call("POST", f"{tablet.base}/objects/{order}/fetch?timeout_ms=60000")
    return status != 200, f"the fetch gives {reply.get('message', 'the order')!r} after {now() - began:.1f} s"


@case(30)
def a_put_of_a_pending_order_is_lost_unseen_although_a_farther_network_is_back(rig: Rig) -> Seen:
    """A thrifty laptop has heard that the order was closed, and lacks that put. The links are as above."""
    rig.start()
    link = Link()
    office, laptop = rig.device("office"), rig.device("laptop", link=link)
    path = f"{office.base}/named/job/A-17"
    order = office.ok("PUT", f"{path}?wait=saved", {"state": "open", "due": 1})["id"]
    laptop.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    office.edit(order, os.urandom(100_000))
    closing = office.ok("PUT", f"{path}?wait=saved", {"state": "closed", "due": 1})["change"]
    until(lambda: laptop.get(order)["heads"] == [closing], "the laptop has heard of the closing")
    rig.offline(laptop)
    link.cut()
    time.sleep(15)
    link.rtt = 0.2 if rig.is_control else 1
    rig.online(laptop)
    is_taken = laptop.call("PUT", f"{path}?wait=saved", ROW)[0] == 200
    laptop.sync()
    found = laptop.get(order)
    is_lost = is_taken and found["value"] != ROW and not found["conflicts"]
    return is_lost, f"{ROW} is taken: {is_taken}; the value is {found['value']}, conflicts: {found['conflicts']}"
