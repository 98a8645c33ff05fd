"""Puts of a pending object by a device that has a network, and is still dialling."""

import json
import os

from catalogue import Seen, case
from network import Link
from processes import Device
from rig import Rig
from waits import shell, until

ROW = {"state": "open", "due": 2}
APP = """
import json, sys, time
from datetime import timedelta
import instep
with instep.Device(sys.argv[1]) as device:
    time.sleep(float(sys.argv[3]))
    space = device.space(sys.argv[2])
    try:
        space.wait_saved(space.put_named("job", "A-17", instep.patch(json.loads(sys.argv[4]))), timedelta(seconds=60))
        print("saved")
    except instep.NotHeld:
        pass
"""


def _pending_order(rig: Rig) -> tuple[Device, str]:
    """A thrifty laptop has heard that the order was closed, and lacks that put."""
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop", link=Link(rtt=0.05))
    path = f"{office.base}/named/job/A-17?wait=saved"
    order = office.ok("PUT", path, {"state": "open", "due": 1})["id"]
    laptop.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    office.edit(order, os.urandom(100_000))
    closing = office.ok("PUT", path, {"state": "closed", "due": 1})["change"]
    until(lambda: laptop.get(order)["heads"] == [closing], "the laptop has heard of the closing")
    return laptop, order


def _verdict(laptop: Device, order: str, is_taken: bool) -> Seen:
    laptop.sync()
    found = laptop.get(order)
    is_lost = is_taken and found["value"] != ROW and not found["conflicts"]
    return is_lost, f"{ROW} is taken: {is_taken}; the value is {found['value']}, conflicts: {found['conflicts']}"


@case(10)
def an_apps_first_put_of_a_pending_order_is_lost_unseen(rig: Rig) -> Seen:
    """The app opens a live device and puts at once. The control waits 2 s."""
    laptop, order = _pending_order(rig)
    rig.offline(laptop)
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.stop()
    rig.online(laptop)
    pause = 2 if rig.is_control else 0
    said = shell(os.environ["PYTHON_WITH_INSTEP"], "-c", APP, laptop.data, rig.space, pause, json.dumps(ROW))
    laptop.start()
    return _verdict(laptop, order, said == "saved")


@case(10)
def a_lone_commands_put_of_a_pending_order_is_lost_unseen(rig: Rig) -> Seen:
    """In the control `device run` serves the command."""
    laptop, order = _pending_order(rig)
    if not rig.is_control:
        laptop.stop()
    words = ["--type", "job", "--name", "A-17", "--device", laptop.data]
    ran = rig.attempt("put", "-", *words, given=json.dumps(ROW).encode())
    laptop.restart()
    return _verdict(laptop, order, ran.code == 0)


@case(20)
def a_put_of_a_pending_order_is_lost_unseen_while_its_first_dial_hangs(rig: Rig) -> Seen:
    """The laptop starts on a link with round trips of 3 s. In the control the order was never closed."""
    rig.start()
    link = Link(rtt=0.05)
    office, laptop = rig.device("office"), rig.device("laptop", link=link)
    path = f"{office.base}/named/job/A-17"
    order = office.ok("PUT", f"{path}?wait=saved", {"state": "open", "due": 1})["id"]
    laptop.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    head = office.edit(order, os.urandom(100_000))["change"]
    if not rig.is_control:
        head = office.ok("PUT", f"{path}?wait=saved", {"state": "closed", "due": 1})["change"]
    until(lambda: laptop.get(order)["heads"] == [head], "the laptop has heard of the last change")
    laptop.stop()
    link.rtt = 3
    laptop.start()
    is_taken = laptop.call("PUT", path, ROW)[0] == 200
    link.rtt = 0.05
    return _verdict(laptop, order, is_taken)
