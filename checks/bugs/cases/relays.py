"""A relay keeps devices from owners that could serve them. A very low serving rate makes a small crowd need one."""

import os
import time
from collections.abc import Sequence

from catalogue import Seen, case
from network import Link
from processes import Device, Node, noise
from rig import Rig
from waits import Repeating, after, aside, need, now, until, waited


def _start(rig: Rig, count: int = 4) -> list[Node]:
    """Gives the relays."""
    nodes = rig.start(count, ["--serve-mbit-s", 1])
    owners = rig.owners()
    return [node for node in nodes if node not in owners]


def _starved(writer: Device, tablets: Sequence[Device], sign_of_service: str) -> Seen:
    """Keeps the space busy for 90 s, or until a tablet has gone without for 30."""
    began, longest = now(), 0.0
    served_at = dict.fromkeys(tablets, began)
    with Repeating(0.1, lambda: writer.create("order", os.urandom(8000))):
        while now() < began + 90 and longest <= 30:
            served_at |= {tablet: now() for tablet in tablets if tablet.status()[sign_of_service]}
            longest = max(longest, now() - min(served_at.values()))
            time.sleep(0.5)
    return longest > 30, f"a tablet was not {sign_of_service} for {longest:.0f} s on end"


@case(95)
def full_relay_starves_devices(rig: Rig) -> Seen:
    """The relay takes two devices, and the owners go on sending it more. In the control it has room."""
    (relay,) = _start(rig)
    if not rig.is_control:
        relay.flags += ["--max-devices", 2]
        relay.restart()
        rig.ready()
    writer = rig.device("writer")
    writer.save("order", {"n": 0})
    return _starved(writer, [rig.device(f"tablet{n}", ["order"]) for n in range(20)], "in_step")


@case(95)
def tablets_that_cannot_reach_the_relay_are_not_served(rig: Rig) -> Seen:
    """They reach all three owners. In the control they reach the relay too."""
    (relay,), link = _start(rig), Link()
    writer = rig.device("writer")
    writer.save("order", {"n": 0})
    link.dark = set() if rig.is_control else {relay.index}
    return _starved(writer, [rig.device(f"tablet{n}", link=link) for n in range(16)], "connected")


@case(150)
def late_relay_keeps_its_devices(rig: Rig) -> Seen:
    """The space changes by 1.2 Mbit/s, and the relay's links drop to 400 kbit/s. The control kills the relay."""
    (relay,), link = _start(rig), Link(buffer=32_768)
    owners = rig.owners()
    link.carry(relay, owners)
    for owner in owners:
        link.carry(owner, [relay])
    for node in rig.nodes:
        node.restart()
        rig.ready()
    writer = rig.device("writer")
    writer.save("order", {"n": 0})
    tablets = [rig.device(f"tablet{n}", ["order"]) for n in range(12)]
    with Repeating(0.05, lambda: writer.create("order", os.urandom(8000))):
        time.sleep(38)  # until the relay follows the owner of its choice
        need(relay.metric("subscriptions") >= 2, "the relay has devices")
        if rig.is_control:
            relay.kill()
        link.kbit = 400
        time.sleep(42)
    writer.flush()
    until(lambda: len({owner.digest(rig.space) for owner in owners}) == 1, "the owners agree", 5)
    digest = owners[0].digest(rig.space)
    took = waited(lambda: all(tablet.status()["digest"] == digest for tablet in tablets), 60, 0.5)
    return took > 60, f"once writes had stopped, the digests agreed {after(took)}"


@case(170)
def sync_hangs_on_a_relay_that_changes_owner(rig: Rig) -> Seen:
    """Tablets that pin a busy object sync in a loop, while owners are killed in turn. The control kills none."""
    relays, link = _start(rig, 6), Link(buffer=32_768)
    owners, writer = rig.owners(), rig.device("writer")
    writer.save("order", {"n": 0})
    drawing = writer.save("drawing", {"n": 0})["id"]
    tablets = [rig.device(f"tablet{n}", ["order"], link=link) for n in range(10)]
    for tablet in tablets:
        tablet.pin(drawing)
    link.rtt = 0.3
    called_at: dict[Device, float] = {}

    def write() -> None:
        writer.batch([{"object": drawing, "patch": {"at": time.time()}}, {"type": "order", "bytes": noise(12_000)}])

    def sync_again_and_again(tablet: Device) -> None:
        while True:
            called_at[tablet] = now()
            tablet.sync(600)

    def longest_wait() -> float:
        return now() - min(called_at.values())

    with Repeating(0.1, write):
        until(lambda: sum(relay.metric("subscriptions") for relay in relays) >= 3, "the relays have devices")
        loops = [aside(sync_again_and_again, tablet) for tablet in tablets]
        time.sleep(5)
        for owner in owners * 3:
            if not rig.is_control:
                owner.kill()
                time.sleep(2)
                owner.start()
                rig.ready()
            time.sleep(8)
            waited(lambda: not 8 < longest_wait() <= 60, 60)
            if longest_wait() > 60:
                break
        for loop in loops:
            need(not loop.done(), f"no sync fails: {loop}")
        return longest_wait() > 60, f"with all nodes ready, a sync has waited for {longest_wait():.0f} s"
