"""Saves, catch-ups and digests that come much later than the manual says."""

import json
import os
import subprocess
import time
from concurrent.futures import Future

from catalogue import Seen, case
from disks import Disk, FaultyDisk
from network import Link, Way
from processes import Node, noise
from rig import Rig
from waits import NEVER, Repeating, after, aside, need, now, until, waited


@case(60)
def save_waits_4_s_after_a_return(rig: Rig) -> Seen:
    """A tablet writes just as its link goes silent, and returns 50 s later to an owner that is not ready.

    The manual allows 1.3 s. In the control it writes only once it has noticed that the link is gone."""
    nodes, link = rig.start(), Link(20_000, 0.06, buffer=65_536)
    tablet = rig.device("tablet", ["order"], link=link)
    for number in range(5):
        tablet.save("order", {"n": number})
    link.nearest = link.busiest(Way.DOWN)
    owner, left = nodes[link.nearest], now()
    link.go_silent(nodes)
    time.sleep(6 if rig.is_control else 0)
    tablet.create("order", {"n": 5})
    owner.wipe()
    rig.firewall.cut(owner, nodes, resets=True)
    owner.start()
    time.sleep(left + 50 - now())
    need(not tablet.is_saved(), "nothing is saved over a silent link")
    link.dark = set()
    tablet.wake()
    took = waited(tablet.is_saved, 30, 0.02)
    return took > 2 * 1.3, f"the write was saved {after(took)}"


@case(45)
def photo_stays_with_a_node_whose_disk_is_slow(rig: Rig) -> Seen:
    """For 20 s, one node's disk does 30 operations a second. The manual allows 5 s beside a disk that hangs outright.

    Three tablets each make five small writes and one photo a second. In the control the disk is never slow."""
    slow, *sound = rig.init()
    disk = rig.disk(FaultyDisk, 1024, slow)
    rig.start()
    tablets = [rig.device_at(owners, f"tablet{n}") for n, owners in enumerate([[slow], [slow], sound])]
    saves: list[Future[float]] = []
    began = now()
    for tick in range(23 * 15):
        time.sleep(max(0, began + tick / 15 - now()))
        if tick == 3 * 15 and not rig.is_control:
            disk.operations_per_s.value = 30
        saves.append(aside(tablets[tick % 3].time_to_save, "order", {"text": os.urandom(100).hex()}, 60))
        if tick % 5 == 0:
            saves.append(aside(tablets[tick % 15 // 5].time_to_save, "photo", os.urandom(300_000), 60))
    disk.heal()
    longest = max(save.result() for save in saves)
    return longest > 5, f"the slowest write was saved {after(longest)}"


@case(20)
def writing_tablet_does_not_leave_a_silent_node(rig: Rig) -> Seen:
    """Its node is paused during a catch-up, and it should leave after 0.8 s. In the control it writes nothing."""
    nodes, link = rig.start(), Link(20_000, 0.1, buffer=65_536)
    office, tablet = rig.device("office"), rig.device("tablet", ["order"], link=link)
    tablet.stop()
    office.fill("order", 2500, 4000, step=500)
    office.sync()
    office.kill()
    back = now()
    tablet.start()
    with Repeating(0.05, lambda: rig.is_control or tablet.create("order", {"text": os.urandom(50).hex()})):
        until(lambda: link.crossed(Way.DOWN, back) > 2_500_000, "the catch-up begins", pause=0.02)
        silent = link.busiest(Way.DOWN, back)
        nodes[silent].pause()
        paused = now()

        def from_others() -> int:
            return sum(link.crossed(Way.DOWN, paused, node) for node in range(3) if node != silent)

        until(lambda: from_others() > 100_000, "the catch-up goes on at another node", pause=0.02)
        idle = now() - link.last_heard(silent)
    return idle > 2.5, f"the catch-up stood still for {idle:.1f} s"


@case(45)
def refilled_owner_sends_a_tablet_everything_again(rig: Rig) -> Seen:
    """A tablet with 20 MB gets its last change while its owner of choice refills, sleeps, and misses 1 MB.

    In the control it gets that change just before the refill."""
    nodes, link = rig.start(), Link(buffer=65_536)
    office = rig.device("office")
    office.fill("order", 20_000, 1000, step=1000)
    office.sync()
    tablet = rig.device("tablet", ["order", "checklist"], link=link)
    owner = nodes[link.busiest(Way.DOWN)]

    def last_change() -> None:
        office.save("order", os.urandom(1000))
        tablet.sync()
        tablet.pause()

    owner.wipe()
    tablet.sync()
    if rig.is_control:
        last_change()
    refill = Link(24_000, buffer=65_536)
    refill.carry(owner, nodes)
    owner.start()
    until(lambda: refill.crossed(Way.DOWN) > 6_000_000, "the refill is under way")
    if not rig.is_control:
        last_change()
    need(not owner.is_ready(), "the refill lasts")
    rig.ready()
    office.fill("order", 1000, 1000)
    office.sync()
    office.stop()
    time.sleep(16)  # until the nodes have given the sleeping tablet up
    link.shape(20_000, 0.06)
    back = now()
    tablet.resume()
    tablet.wake()
    tablet.sync()
    need(link.busiest(Way.DOWN, back) == owner.index, "the tablet returns to its owner of choice")
    sent = link.crossed(Way.DOWN, back, owner.index)
    return sent > 5e6, f"the tablet had missed 1 MB, and was sent {sent / 1e6:.1f} MB"


def fall_behind(rig: Rig, node: Node, megabytes: int) -> str:
    """Stops the node, saves so much in 100 objects without it, and gives the digest."""
    writer = rig.device("writer")
    logs = writer.batch([{"type": "log", "patch": {"n": n}} for n in range(100)])
    writer.sync()
    until(lambda: node.digest(rig.space) == writer.status()["digest"], "the node is current")
    node.stop()
    for _ in range(megabytes):
        writer.batch([{"object": log["id"], "bytes": noise(10_000)} for log in logs])
    writer.sync()
    return str(writer.status()["digest"])


def come_back(rig: Rig, node: Node, kbit: int) -> None:
    Link(kbit, buffer=8192, only=Way.DOWN).carry(node, rig.nodes)
    node.start()


@case(70)
def owner_less_than_64_mib_behind_has_a_late_digest(rig: Rig) -> Seen:
    """It has missed 60 MB, and has 4 Mbit/s. In the control it has missed 80 MB, and so takes heads first."""
    node = rig.start()[2]
    digest = fall_behind(rig, node, 80 if rig.is_control else 60)
    come_back(rig, node, 4000)
    took = waited(lambda: node.digest(rig.space) == digest, 60)
    return took > 60, f"its digest agreed {after(took)}"


@case(85)
def owner_with_a_full_disk_has_a_late_digest(rig: Rig) -> Seen:
    """It comes back 100 MB behind. In the control its disk has room."""
    node = rig.init()[2]
    disk = rig.disk(Disk, 200, node)
    rig.start()
    digest = fall_behind(rig, node, 100)
    if not rig.is_control:
        disk.fill()
    come_back(rig, node, 8000)
    took = waited(lambda: node.digest(rig.space) == digest, 73)
    need(node.is_running(), "the node stays up")
    return took == NEVER, f"its digest agreed {after(took)}"


@case(30)
def digest_of_a_far_behind_owner_goes_back_at_a_restart(rig: Rig) -> Seen:
    """It has taken the heads of 80 MB that it still lacks. In the control it has a fast link, and has them all."""
    *others, node = rig.start()
    digest = fall_behind(rig, node, 80)
    come_back(rig, node, 0 if rig.is_control else 4000)
    until(lambda: node.digest(rig.space) == digest and (node.is_ready() or not rig.is_control), "it has the digest")
    for other in others:
        other.kill()
    node.restart()
    until(lambda: node.ask("/readyz")[0], "it answers")
    time.sleep(5)
    is_older = node.digest(rig.space) not in (digest, None)
    return is_older, "it reports an older digest" if is_older else "it reports no older digest"


CROWD = """
seed = 3
duration_s = 50
nodes = 3
type = [
  { name = "order", objects = 11, writes = 12, creates = 0.1, bytes = [60, 500] },
  { name = "sensor_log", objects = 76, writes = 82, creates = 0.01, bytes = [24, 400] },
  { name = "parts", objects = 13, writes = 6, creates = 0.25, bytes = [36, 180] },
]
space = [{ name = "north", objects = 400000, changes_per_s = 1000, zipf = 0.8 }]
devices = [
{ name = "office", space = "north", count = 1, types = "all", writes = true },
{ name = "many", space = "north", count = 2, light = 2500, types = ["order"], writes = true, rtt_ms = 60, mbit_s = 50 },
{ name = "bystander", space = "north", count = 2, types = ["order"], writes = true, rtt_ms = 60, mbit_s = 20 },
]
"""
WIDENING = 'event = [{ at_s = 5, do = "select", devices = "many", types = ["order", "parts"], spread_s = 5 }]\n'


@case(240, is_by_name=True, is_on_disk=True)
def live_changes_wait_behind_a_widening_crowd(rig: Rig) -> Seen:
    """2,500 tablets widen on nodes that share two cores. `instep-fleet` has to lie beside `instep`.

    It shows only while the nodes are saturated. In the control nobody widens."""
    workload, pinned, report = (rig.folder / name for name in ("crowd.toml", "pinned", "report.json"))
    workload.write_text(CROWD + ("" if rig.is_control else WIDENING))
    pinned.write_text(f'#!/bin/sh\nexec taskset -c 0-1 "{rig.program}" "$@"\n')
    pinned.chmod(0o755)
    fleet = rig.program.with_name("instep-fleet")
    done = subprocess.run([fleet, "run", workload, "--dir", rig.folder, "--instep", pinned, "--report", report])
    need(done.returncode in (0, 1), "the workload runs")
    lag = json.loads(report.read_text())["by_group"]["office"]["content_lag_ms"]
    return lag["p99"] > 5000, f"live changes reached the office so many milliseconds late: {lag}"


@case(45)
def revoked_tablet_uploads_its_whole_backlog(rig: Rig) -> Seen:
    """It has offered 30 MB of photos on 8 Mbit/s. The control is revoked before it offers them."""
    rig.start()
    tablet = rig.device("tablet", link=Link(8000, 0.02, buffer=65_536))
    for node in rig.nodes:
        node.stop()
    for _ in range(15):
        tablet.create("photo", os.urandom(2_000_000))
    tablet.stop()
    for node in rig.nodes:
        node.start()
    rig.ready()
    if rig.is_control:
        rig.revoke(rig.space, tablet)
    tablet.start()
    until(lambda: rig.is_control or tablet.status()["bytes_sent"] > 500_000, "the upload begins")
    rig.revoke(rig.space, tablet)
    before = tablet.status()["bytes_sent"]
    need(waited(lambda: not tablet.status()["unsaved"], 90) != NEVER, "the photos are decided")
    sent = tablet.status()["bytes_sent"] - before
    return sent > 5_000_000, f"it sent {sent} bytes after its revocation"


@case(30)
def refusal_waits_for_a_dead_owner(rig: Rig) -> Seen:
    """The owner dies with the tablet's photo in hand, so that has to be listed as in doubt. In the control it lives."""
    nodes, link = rig.start(), Link(2000, 0.02, buffer=65_536)
    tablet = rig.device("tablet", link=link)
    tablet.create("photo", os.urandom(20_000_000))
    until(lambda: tablet.status()["bytes_sent"] > 300_000, "the upload begins")
    if not rig.is_control:
        nodes[link.busiest(Way.UP)].kill()
    rig.revoke(rig.space, tablet)
    took = waited(lambda: tablet.status()["refused"], 20)
    marks = [change.get("in_doubt") for change in tablet.ok("GET", f"{tablet.base}/refused")["changes"]]
    return marks != [not rig.is_control], f"the photo was listed {after(took)}, with in_doubt {marks}"
