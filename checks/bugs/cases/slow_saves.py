"""One owner's disk is slow, and a device goes on saving there although the other two are sound."""

import os
import statistics
import time
from collections.abc import Callable
from urllib.parse import quote

from catalogue import Seen, case
from processes import Device, Json, Node
from rig import Rig
from waits import aside, need, timed

# Writes are to move on within 1.3 s. The rest is for the save at the next owner.
LIMIT_S = 2.0


def _start(rig: Rig) -> tuple[Device, Node]:
    """Gives a tablet, and the node whose disk is to be slow: its own, or in the control another."""
    nodes = rig.start()
    tablet = rig.device("tablet")
    tablet.save("order", {"n": 0})
    time.sleep(1.5)
    nodes.sort(key=lambda node: node.metric("subscriptions"))
    need(nodes[-1].metric("subscriptions") == 1, "one node serves the tablet")
    return tablet, nodes[0 if rig.is_control else -1]


def _time_until_saved(tablet: Device, written: Json) -> float:
    path = f"{tablet.base}/objects/{written['id']}/changes/{written['change']}/saved?timeout_ms=100000"
    return timed(lambda: tablet.ok("GET", path))


def _times(tablet: Device, write: Callable[[], Json], count: int, pause: float) -> list[float]:
    """Writes at a steady pace, without waiting for each save."""
    waits = []
    for _ in range(count):
        waits.append(aside(_time_until_saved, tablet, write()))
        time.sleep(pause)
    return [wait.result() for wait in waits]


def _verdict(times: list[float]) -> Seen:
    late = sum(took > LIMIT_S for took in times)
    figures = f"median {statistics.median(times):.2f} s, longest {max(times):.2f} s"
    return 4 * late > len(times), f"{late} of {len(times)} saves took over {LIMIT_S:.0f} s: {figures}"


@case(45)
def photos_with_captions_stay_with_an_owner_whose_disk_is_slow(rig: Rig) -> Seen:
    """Two photos of 100 kB a second, each with a patch, while one owner's fsyncs take 2 s."""
    tablet, node = _start(rig)
    caption = "patch=" + quote('{"caption":"axle"}')
    with node.faulty_fsyncs("delay_enter=2s"):
        return _verdict(_times(tablet, lambda: tablet.create("photo", os.urandom(100_000), caption), 50, 0.5))


@case(90)
def small_writes_stay_with_an_owner_whose_disk_slows_down_by_degrees(rig: Rig) -> Seen:
    """One owner's fsyncs take 0.1 s at first and 2.5 s in the end. The app waits for each save."""
    tablet, node = _start(rig)
    times = []
    for delay_ms in (100, 200, 350, 600, 1000, 1600, 2500):
        with node.faulty_fsyncs(f"delay_enter={delay_ms}ms"):
            times = [tablet.time_to_save("order", {"n": n}, 60) for n in range(12)]
    return _verdict(times)
