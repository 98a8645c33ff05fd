"""With nobody on call, `cluster repair` leaves a node of no use in the map, or takes out one that it should not."""

import contextlib
import json
import os
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from cases.backups import _lacking
from catalogue import Seen, case
from disks import Disk
from network import Link
from processes import FIRST_NODE_PORT, HOST, Device, Json, Node
from rig import Ran, Rig
from waits import NEVER, Repeating, need, shell, until, waited


def _spare(rig: Rig, disk: Disk | None = None, zone: str = "") -> Node:
    spare = rig.new_node()
    if disk:
        spare.data = disk.path / spare.name
    place = f"{spare.address}@{zone}".rstrip("@")
    spare.key = Path(rig.instep("cluster", "spare", "add", rig.cluster, place))
    # It keeps the cluster file of this moment, as a machine of its own would.
    spare.map = rig.folder / f"{spare.name}.toml"
    spare.map.write_bytes(rig.map.read_bytes())
    spare.flags += ["--spare", "--listen", spare.address]
    spare.start()
    until(lambda: f"{place} stands by" in rig.instep("cluster", "spare", "list", rig.cluster), "it stands by")
    return spare


def _repair(rig: Rig, *more: object) -> Ran:
    return rig.attempt("cluster", "repair", rig.cluster, "--after", "5s", *more, limit=90)


def _in_map(rig: Rig, node: Node) -> bool:
    status = json.loads(rig.attempt("cluster", "status", rig.cluster, "--json").out)
    return any(row["address"] == node.address for row in status["nodes"])


def _replaces(rig: Rig, node: Node, *more: object) -> tuple[bool, str]:
    """Runs the repair as its timer would. Says whether the cluster is then healthy without the node."""
    runs: list[Ran] = []

    def is_mended() -> bool:
        runs.append(_repair(rig, *more))
        return not _in_map(rig, node) and rig.is_healthy(20)

    return waited(is_mended, 120, 1) < NEVER, f"{len(runs)} runs, the last of which gave {runs[-1]}"


@case(70)
def three_nodes_with_two_spares_do_not_outlive_two_deaths(rig: Rig) -> Seen:
    nodes, spares = rig.start(), [_spare(rig), _spare(rig)]
    tablet = rig.device("tablet")
    written: list[Json] = [tablet.save("photo", os.urandom(300_000))]
    with Repeating(0.2, lambda: written.append(tablet.save("order", {"n": 1}))):
        for dead, more in [] if rig.is_control else zip(nodes, ([], ["--no-wait"]), strict=False):
            dead.wipe()
            is_replaced, seen = _replaces(rig, dead, *more)
            if not is_replaced:
                return True, f"{dead.name} is not replaced after {seen}"
    # Neither has a cluster file with itself in it.
    spares[0].restart()
    need(rig.is_healthy(60), "a former spare starts again")
    spares[1].wipe()
    spares[1].start()
    is_refilled = waited(lambda: _repair(rig).code == 0 and rig.is_healthy(5), 90, 1) < NEVER
    tablet.kill()
    nodes[2].wipe()
    lacking = _lacking(rig, written)
    return lacking > 0 or not is_refilled, f"{lacking} of {len(written)} objects are lacking; refilled: {is_refilled}"


def _ails(rig: Rig, nodes: Sequence[Node], fault: Callable[[], object]) -> Seen:
    """The first node goes on answering the operator."""
    _spare(rig)
    tablet = rig.device("tablet")
    written = [tablet.save("photo", os.urandom(300_000))]
    need(rig.is_healthy(30), "the cluster is healthy")
    if rig.is_control:
        return False, "no node ails"
    fault()
    with Repeating(0.2, lambda: written.append(tablet.save("order", {"n": 1}))):
        is_replaced, seen = _replaces(rig, nodes[0])
    tablet.kill()
    nodes[0].pause()
    lacking = _lacking(rig, written)
    return not is_replaced or lacking > 0, f"replaced: {is_replaced}, after {seen}; lacking: {lacking}"


@case(60)
def a_node_that_is_cut_off_is_never_replaced(rig: Rig) -> Seen:
    nodes = rig.start()
    return _ails(rig, nodes, lambda: rig.firewall.part(nodes[0], rig.nodes))


@case(60)
def a_node_whose_disk_is_full_is_never_replaced(rig: Rig) -> Seen:
    disk = rig.disk(Disk, 300, rig.init()[0])
    return _ails(rig, rig.start(), disk.fill)


@case(70)
def a_node_whose_disk_hangs_is_never_replaced(rig: Rig) -> Seen:
    nodes = rig.start()
    with contextlib.ExitStack() as faults:
        return _ails(rig, nodes, lambda: faults.enter_context(nodes[0].faulty_fsyncs("delay_enter=200s")))


@case(70)
def a_repair_replaces_a_node_that_is_being_refilled(rig: Rig) -> Seen:
    nodes, _ = rig.start(), _spare(rig)
    tablet = rig.device("tablet")
    tablet.fill("order", 4000, 10_000, 100)
    tablet.flush()
    need(rig.is_healthy(30), "the cluster is healthy")
    nodes[0].wipe()
    Link(kbit=8000).carry(nodes[0], nodes[1:])
    nodes[0].start()
    until(lambda: nodes[0].metric("disk_bytes") > 2 << 20, "the refill has begun")
    runs = 0
    while not nodes[0].is_ready() and _in_map(rig, nodes[0]):
        _repair(rig)
        runs += 1
    need(runs >= 2 or not _in_map(rig, nodes[0]), "the refill has outlasted two runs")
    return not _in_map(rig, nodes[0]), f"after {runs} runs it is in the map: {_in_map(rig, nodes[0])}"


@case(60)
def a_repair_replaces_a_full_node_whose_co_owner_is_full_too(rig: Rig) -> Seen:
    """Then it may have the better copy. A spare that does not answer is also to be named."""
    disks = [rig.disk(Disk, 300, node) for node in rig.init(5)[:2]]
    nodes, spare = rig.start(), _spare(rig)
    until(lambda: set(nodes[:2]) <= set(rig.owners(rig.new_space(os.urandom(4).hex()))), "the two share a space")
    spare.kill()
    without_spare = _repair(rig)
    spare.start()
    for disk in disks:
        disk.fill()
    until(lambda: not any(node.is_ready() for node in nodes[:2]), "both notice")
    _repair(rig)
    time.sleep(5)
    last = _repair(rig)
    is_wrong = _in_map(rig, spare) or "co-owners" not in last.error or spare.address not in without_spare.error
    return is_wrong, f"the repair gave {last}; without the spare it gave {without_spare}"


@case(50)
def a_repair_replaces_a_sound_node_that_only_it_cannot_reach(rig: Rig) -> Seen:
    """An earlier run has seen the node with a full disk."""
    disk = rig.disk(Disk, 300, rig.init()[0])
    nodes, spare = rig.start(), _spare(rig)
    tablet = rig.device("tablet")
    disk.fill()
    with Repeating(0.2, lambda: tablet.save("order", {"n": 1})):
        until(lambda: not nodes[0].is_ready(), "the node notices")
        first = rig.attempt("cluster", "repair", rig.cluster, limit=90)
    need("node 0 " in first.error, f"the first run sees it ail: {first}")
    disk.unfill()
    need(rig.is_healthy(60), "the node is sound again")
    if not rig.is_control:
        # The nodes have groups of their own.
        rule = f"meta skgid {os.getgid()} tcp dport {FIRST_NODE_PORT + nodes[0].index} reject with tcp reset"
        shell("nft", f"table ip blind {{ chain out {{ type filter hook output priority -160; {rule}; }}; }}")
    time.sleep(5)
    last = _repair(rig)
    return _in_map(rig, spare), f"the repair gave {last}"


def _first_spare_fails(rig: Rig, dies: bool) -> Seen:
    """The nodes cannot reach it. A second spare stands by."""
    nodes, first, second = rig.start(), _spare(rig), _spare(rig)
    tablet = rig.device("tablet")
    written = [tablet.save("photo", os.urandom(300_000))]
    need(rig.is_healthy(30), "the cluster is healthy")
    if rig.is_control:
        return False, "no node fails"
    rig.firewall.part(first, nodes)
    nodes[0].wipe()
    if dies:
        until(lambda: "Replacing node 0" in _repair(rig, "--no-wait").error, "the first spare is called up")
        first.wipe()
    return _next_spares_join(rig, tablet, written, [second])


def _next_spares_join(rig: Rig, tablet: Device, written: list[Json], spares: Sequence[Node]) -> Seen:
    runs: list[Ran] = []

    def is_mended() -> bool:
        written.append(tablet.save("order", {"n": 1}))
        runs.append(_repair(rig))
        return runs[-1].code is None or (all(_in_map(rig, it) for it in spares) and rig.is_healthy(20))

    if waited(is_mended, 180, 1) == NEVER or runs[-1].code is None:
        return True, f"the last of {len(runs)} runs gave {runs[-1]}"
    tablet.kill()
    lacking = _lacking(rig, written)
    return lacking > 0, f"it took {len(runs)} runs; lacking: {lacking}"


@case(70)
def a_repair_waits_for_good_for_a_spare_that_has_died(rig: Rig) -> Seen:
    return _first_spare_fails(rig, dies=True)


@case(70)
def a_repair_waits_for_good_for_a_spare_that_is_cut_off(rig: Rig) -> Seen:
    return _first_spare_fails(rig, dies=False)


@case(70)
def a_repair_waits_for_good_for_a_spare_that_fills_up(rig: Rig) -> Seen:
    disk = rig.disk(Disk, 300)
    nodes, first, second = rig.start(), _spare(rig, disk), _spare(rig)
    tablet = rig.device("tablet")
    written = [tablet.save("photo", os.urandom(3_000_000)) for _ in range(3)]
    need(rig.is_healthy(30), "the cluster is healthy")
    if rig.is_control:
        return False, "no node fails"
    rig.firewall.part(first, nodes)
    nodes[0].wipe()
    until(lambda: "Replacing node 0" in _repair(rig, "--no-wait").error, "the first spare is called up")
    until(lambda: first.metric("disk_bytes") > 0, "it runs as a node")
    disk.fill(leave=2 << 20)
    until(lambda: first.metric("storage_full") > 0, "it notices")
    rig.firewall.join(first, nodes)
    return _next_spares_join(rig, tablet, written, [second])


@case(90)
def a_repair_waits_for_good_for_the_spare_of_a_full_node(rig: Rig) -> Seen:
    """The spare is cut off, and the node that it replaces keeps its links."""
    disk = rig.disk(Disk, 300, rig.init()[0])
    nodes, first, second = rig.start(), _spare(rig), _spare(rig)
    tablet = rig.device("tablet")
    written = [tablet.save("photo", os.urandom(300_000))]
    need(rig.is_healthy(30), "the cluster is healthy")
    if rig.is_control:
        return False, "no node fails"
    rig.firewall.part(first, nodes)
    disk.fill()
    return _next_spares_join(rig, tablet, written, [second])


@case(90)
def a_repair_waits_for_good_for_one_of_two_spares(rig: Rig) -> Seen:
    """Both nodes of a zone are dead."""
    rig.init(6, places=[f"{HOST}:{FIRST_NODE_PORT + index}@{zone}" for index, zone in enumerate("abcabc")])
    nodes = rig.start()
    first, _, *others = (_spare(rig, zone="a") for _ in range(4))
    tablet = rig.device("tablet")
    written = [tablet.save("photo", os.urandom(300_000))]
    need(rig.is_healthy(30), "the cluster is healthy")
    if rig.is_control:
        return False, "no node fails"
    rig.firewall.part(first, rig.nodes)
    for node in (nodes[0], nodes[3]):
        node.wipe()
    return _next_spares_join(rig, tablet, written, others)
