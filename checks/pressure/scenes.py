"""The benchmarks. Each gives its figures, and fails if anything is lost."""

import functools
import os
import re
import time
from collections.abc import Callable

from bench import Backlog, Bench, Figure, bring, give
from disks import Disk
from waits import NEVER, Repeating, need, side_by_side, until, waited

DEVICES = 40


def backlog(bench: Bench, each: Backlog, mbit: int = 0, disk_mb_s: int = 0, one_space: bool = False) -> list[Figure]:
    """Forty devices upload at once. Capped links take 30 ms there and back."""
    links = bench.links_between_nodes() if mbit else {}
    bench.start_slow(2, disk_mb_s)
    crowd, total = bench.crowd(DEVICES, one_space), DEVICES * each.bytes()
    give(crowd, each)
    for link in links.values():
        link.shape(mbit * 1000, 0.03)
    before = sum(device.status()["bytes_sent"] for device in crowd)
    with bench.bystanders() as seen:
        took = bring(crowd)
    sent = sum(device.status()["bytes_sent"] for device in crowd) - before
    bench.audit(crowd, each.objects)
    figures = [*seen.figures(), Figure("sent, over the backlog", sent / total, 1.1), Figure("all is saved, s", took)]
    if mbit or disk_mb_s:
        # Each byte crosses two of the six links, and is written to every disk.
        least = total / 3 / (mbit * 125_000) if mbit else total / (disk_mb_s * 1e6)
        figures.append(Figure("that, over the time of the links or disks", took / least, 1.25))
    return figures


def memory(bench: Bench, mib: int) -> list[Figure]:
    """Twenty-four devices upload 24 MB each to small nodes."""
    knows_limit = "--memory" in bench.instep("node", "run", "--help")
    nodes = bench.start_slow(2, flags=["--memory", mib] if knows_limit else [])
    crowd, each = bench.crowd(24), Backlog(12_000, 2000, 500)
    sizes: list[int] = []
    give(crowd, each)
    with bench.bystanders() as seen:
        took = bring(crowd, lambda: sizes.extend(node.memory_mb() for node in nodes))
    bench.audit(crowd, each.objects)
    return [*seen.figures(), Figure("a node's peak, MiB", max(sizes), mib), Figure("all is saved, s", took)]


def runaway(bench: Bench) -> list[Figure]:
    """One of 37 spaces on nine nodes is written until its owners' disks of 400 MiB take no more."""
    for node in bench.init(9):
        bench.disk(Disk, 400, node)
    bench.start()
    large, *others = bench.spaces(37)
    crew, writer = bench.device("crew", ["order"], others), bench.device("runaway", ["log"], [large])
    while waited(writer.is_saved, 10, 0.02) < NEVER:
        writer.fill("log", 400, 10_000)

    def stopped(body: Callable[[], object]) -> int:
        return side_by_side(lambda space: crew.at(space).time_to_save("order", body(), 10), others, 36).count(NEVER)

    return [
        Figure("small spaces that save no change", stopped(lambda: {"n": 1}), 0),
        Figure("those that save no photo", stopped(lambda: os.urandom(300_000)), 0),
        Figure("nodes that are not ready", sum(not node.is_ready() for node in bench.nodes), 0),
    ]


def slow_fsyncs(bench: Bench) -> list[Figure]:
    """Six devices upload 700 photos of 70 KB each, and then a node is refilled. Each fsync takes 10 ms."""
    nodes = bench.start_slow(10)
    crowd, each = bench.crowd(6), Backlog(700, 70_000, 1)
    give(crowd, each)
    before = sum(node.cpu_seconds() for node in nodes)
    took = bring(crowd)
    bench.audit(crowd, each.objects)
    cpu = Figure("a node's CPU for each, ms", (sum(node.cpu_seconds() for node in nodes) - before) / 3 / 4.2)
    nodes[0].wipe()
    nodes[0].start()
    refill = until(nodes[0].is_ready, "the node is refilled", 300)
    bench.audit(crowd, each.objects)
    return [Figure("1,500 photos, s", 1500 * took / (6 * each.objects), 1), cpu, Figure("the refill, s", refill, 3)]


def slow_giver(bench: Bench) -> list[Figure]:
    """A node is refilled with 100 MB: over two links of 400 Mbit/s, and then with 10 Mbit/s to either co-owner."""
    links = bench.links_between_nodes()
    taker = bench.start_slow(0)[2]
    crowd, each, times = bench.crowd(1, True), Backlog(10_000, 10_000, 100), []
    give(crowd, each)
    bring(crowd)
    for slow in (None, 0, 1):
        bench.audit(crowd, each.objects)
        taker.wipe()
        for giver in (0, 1):
            links[taker.index, giver].shape(*((10_000, 0.03) if giver == slow else (400_000, 0.08)))
        time.sleep(1)
        taker.start()
        times.append(until(taker.is_ready, "the node is refilled", 300))
    bench.audit(crowd, each.objects)
    return [Figure("a refill, s", times[0]), Figure("beside a slow giver, over that", max(times[1:]) / times[0], 1.5)]


def importing(bench: Bench) -> list[Figure]:
    """One device writes 500,000 small objects as fast as it can, on a fast link."""
    bench.start_slow(2)
    crowd, each = bench.crowd(1, True), Backlog(500_000, 100, 5000)
    give(crowd, each)
    with bench.bystanders() as seen:
        took = bring(crowd)
    bench.audit(crowd, each.objects)
    return [*seen.figures(), Figure("all is saved, s", took)]


def explained(bench: Bench) -> list[Figure]:
    """Four devices upload 8 MB each at 10 Mbit/s, and then one node's fsyncs take 300 ms. People are told of both."""
    links = bench.links_between_nodes()
    ailing = bench.start_slow(2)[2]
    crowd, each = bench.crowd(4, True), Backlog(800, 10_000, 10)
    give(crowd, each)
    for link in links.values():
        link.shape(10_000, 0.03)
    for device in crowd:
        device.ok("PUT", "/v1/pace", {"pace": "live"})

    def status() -> str:
        return bench.attempt("cluster", "status", bench.cluster).out

    reason = until(lambda: any("busy" in str(it.status()["problem"]) for it in crowd), "a device says why it waits")
    until(lambda: "wait with backlogs" in status(), "the cluster's status tells of the backlogs")
    shown = bench.on_a_terminal("sync", "--device", crowd[0].data, "--space", bench.space)
    steps = set(re.findall(r"uploading.*?([0-9.]+ [KM]iB)", shown))
    need(len(steps) >= 3, "`instep sync` shows how far its upload is")
    bring(crowd)
    bench.audit(crowd, each.objects)
    with ailing.faulty_fsyncs("delay_enter=300ms"), Repeating(0.05, lambda: crowd[0].save("log", {"n": 1})):
        named = until(lambda: "has a slow disk" in status(), "the cluster's status names the slow disk")
    return [Figure("a device says why it waits, s", reason), Figure("the slow disk is named, s", named)]


SHIFT = Backlog(1600, 10_000, 100)
SCENES: dict[str, Callable[[Bench], list[Figure]]] = {
    "backlog": functools.partial(backlog, each=SHIFT),
    "backlog-slow-disks": functools.partial(backlog, each=SHIFT, disk_mb_s=125),
    "backlog-100-mbit": functools.partial(backlog, each=SHIFT, mbit=100),
    "backlog-20-mbit": functools.partial(backlog, each=Backlog(400, 10_000, 100), mbit=20),
    "backlog-one-space": functools.partial(backlog, each=SHIFT, mbit=100, one_space=True),
    "backlog-small-changes": functools.partial(backlog, each=Backlog(10_000, 200, 5000), mbit=100),
    "backlog-photos": functools.partial(backlog, each=Backlog(53, 300_000, 3), mbit=100),
    "backlog-long-batches": functools.partial(backlog, each=Backlog(1000, 10_000, 1000), mbit=100),
    "explained": explained,
    "importing": importing,
    "memory-512": functools.partial(memory, mib=512),
    "memory-256": functools.partial(memory, mib=256),
    "runaway": runaway,
    "slow-fsyncs": slow_fsyncs,
    "slow-giver": slow_giver,
}
