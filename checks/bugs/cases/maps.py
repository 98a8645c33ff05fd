"""A change of map, or a restore, never ends."""

import contextlib
import json
import os
import shutil
import signal
import time
import tomllib
from functools import partial
from pathlib import Path

from cases.saving_stops import start_on_small_disks, upload_photos
from catalogue import Seen, case
from disks import Disk
from network import Link
from processes import Device, Node, Process
from rig import Rig
from waits import NEVER, Repeating, after, aside, need, now, until, waited


def _propose_a_node(rig: Rig, address: str = "") -> Node:
    rig.instep("cluster", "add-node", rig.cluster, address or rig.next_address(), "--no-wait")
    return rig.new_node()


def _until_the_change_ends(rig: Rig, leaving: Node | None = None) -> None:
    version = tomllib.loads(rig.map.read_text())["version"]
    staying = [node for node in rig.running() if node is not leaving]
    until(lambda: rig.has_map(version, staying), "the change of map ends", 90)
    if leaving:
        time.sleep(1)
        leaving.stop()
    rig.ready()


def _all_save(tablet: Device, spaces: list[str], limit: int) -> Seen:
    for space in spaces:
        tablet.at(space).create("order", {"n": 1})

    def stuck() -> int:
        return sum(not tablet.at(space).is_saved() for space in spaces)

    return waited(lambda: not stuck(), limit, 0.5) == NEVER, f"{stuck()} of {len(spaces)} spaces save nothing"


def _take_the_newest_map(tablet: Device) -> None:
    """A device that stays connected through a change of map may not have heard of it yet."""
    if tablet.is_running():
        tablet.restart()
        tablet.sync()


def add_node(rig: Rig, address: str = "") -> Node:
    node = _propose_a_node(rig, address)
    node.start()
    _until_the_change_ends(rig)
    return node


def remove_node(rig: Rig, node: Node) -> None:
    rig.instep("cluster", "remove-node", rig.cluster, node.index, "--no-wait")
    _until_the_change_ends(rig, node)


@case(110)
def change_hangs_if_a_node_dies_while_it_gives_a_copy(rig: Rig) -> Seen:
    """In the control it dies just before the new node starts."""
    giver = rig.start(flags=["--copy-rate", 1])[0]
    spaces = rig.spaces(16)
    tablet = rig.device("tablet", spaces=spaces)
    for space in spaces:
        tablet.at(space).batch([{"type": "order", "patch": {"text": os.urandom(2000).hex()}} for _ in range(700)])
        tablet.at(space).sync()
    new = _propose_a_node(rig)
    if rig.is_control:
        time.sleep(1)
        giver.kill()
    new.start()
    if not rig.is_control:
        until(lambda: new.has_logged("copying spaces source=0"), "the new node copies from node 0", 20)
        time.sleep(0.5)
        giver.kill()
    time.sleep(1)
    ran = rig.attempt("cluster", "add-node", rig.cluster, new.address, limit=90)
    return ran.code != 0, "add-node had not ended after 90 s" if ran.code is None else f"add-node exits {ran.code}"


@case(120)
def add_node_beside_a_dead_node_stops_saving(rig: Rig) -> Seen:
    """The new node has 10 Mbit/s to each peer, and 16 spaces have 16 MiB each. In the control no node is dead."""
    nodes, spaces = rig.start(), rig.spaces(16)
    tablet = rig.device("tablet", spaces=spaces)
    for space in spaces * 2:
        tablet.at(space).save("photo", os.urandom(8 << 20))
    until(lambda: not any(node.metric("missing_payloads") for node in nodes), "each photo has three copies")
    if not rig.is_control:
        nodes[0].kill()
        time.sleep(10)
    times = [0.0]

    def write(space: str) -> None:
        times.append(tablet.at(space).time_to_save("order", {}, 10))

    with contextlib.ExitStack() as writers:
        for space in spaces:
            writers.enter_context(Repeating(0.3, partial(write, space)))
        time.sleep(3)
        new = _propose_a_node(rig)
        for node in nodes:
            Link(10_000, buffer=1 << 20).carry(new, [node])
        new.start()
        until(lambda: max(times) > 10 or rig.has_map(2, rig.running()), "the change of map ends", 400, 0.5)
    return max(times) > 10, f"the slowest write was saved {after(max(times))}"


@case(70)
def restart_at_the_seal_stops_spaces_of_other_nodes(rig: Rig) -> Seen:
    """A node is restarted cleanly while a dead one is replaced. In the control that comes after the change."""
    *_, restarted, dead = rig.start(5)
    spaces = rig.spaces(60)
    tablet = rig.device("tablet", spaces=spaces)

    def owners() -> dict[str, set[int]]:
        return {it["id"]: set(it["owners"]) for it in json.loads(rig.instep("space", "list", "--json", *rig.admin))}

    before = owners()
    dead.kill()
    time.sleep(3)
    rig.instep("cluster", "replace-node", rig.cluster, dead.index, "--no-wait")
    rig.new_node().start()
    until(lambda: any(node.has_logged("Moving") for node in rig.running()), "the map is sealed", 30, 0.002)
    if rig.is_control:
        rig.instep("cluster", "replace-node", rig.cluster, dead.index)
    restarted.restart()
    time.sleep(3)
    since = owners()
    others = [space for space in spaces if restarted.index not in before[space] | since[space]]
    need(any(before[space] != since[space] for space in others), "a space moves that the restarted node lacks")
    return _all_save(tablet, others, 45)


@case(120)
def add_node_never_ends_on_disks_full_of_photos(rig: Rig) -> Seen:
    """In the control the photos stop before the disks are full."""
    start_on_small_disks(rig, 200)
    spaces = rig.spaces(8)
    tablet = rig.device("tablet", ["note"], spaces)
    upload_photos(rig, spaces, 4 if rig.is_control else 12)
    tablet.save("note", {"n": 1})
    _propose_a_node(rig).start()
    took = waited(lambda: rig.has_map(2, rig.nodes), 100, 0.5)
    return took == NEVER, f"the change ended {after(took)}"


@case(180, is_by_name=True)
def add_node_collapses_100_nodes_on_10_cores(rig: Rig) -> Seen:
    """It takes 11 GB and 400,000 sockets. The control restarts a node in place of adding one."""
    prefix: list[object] = ["taskset", "-c", "0-9"]
    for node in rig.init(100, ["--threads", 1]):
        node.prefix = prefix
    node, tablet = rig.start()[0], rig.device("tablet")
    time.sleep(5)
    if rig.is_control:
        node.kill()
    else:
        node = _propose_a_node(rig)
        node.prefix = prefix
    node.start()
    longest, end = 0.0, now() + 30
    while now() < end:
        time.sleep(1)
        longest = max(longest, tablet.time_to_save("note", {"n": 1}, 30))
    return longest > 30, f"the slowest write was saved {after(longest)}"


@case(105)
def split_vote_blocks_every_later_change(rig: Rig) -> Seen:
    """Beside a lost node, two operators propose at once at nodes 40 ms apart. In the control one is a second later."""
    nodes, link = rig.init(4, ["--pledge-after", 2]), Link(rtt=0.04)
    for node in nodes:
        link.carry(node, nodes)
    rig.start()
    nodes[3].kill()
    time.sleep(5)
    other = shutil.copytree(rig.cluster, rig.folder / "other")

    def second_operator() -> None:
        time.sleep(1 if rig.is_control else 0)
        rig.attempt("cluster", "remove-node", other, 0, "--no-wait")

    second = aside(second_operator)
    rig.attempt("cluster", "replace-node", rig.cluster, 3, "--no-wait")
    second.result()
    new = rig.new_node()
    new.start()
    time.sleep(2)
    for more in ([], ["--accept-loss"]):
        if rig.attempt("cluster", "replace-node", rig.cluster, 3, *more, limit=45).code == 0:
            return False, "the lost node was replaced"
    return True, "three of four nodes are up, and the lost one cannot be replaced"


@case(75)
def cluster_up_is_never_ready_after_an_interrupted_removal(rig: Rig) -> Seen:
    """The control lets the removal end before Ctrl-C."""
    rig.init(4)
    up = Process(rig.program, rig.folder / "up")
    rig.processes.append(up)
    up.spawn("cluster", "up", rig.cluster)
    need(rig.is_healthy(30), "the cluster comes up")
    rig.new_space("yard")
    spaces = rig.spaces(8)
    tablet = rig.device("tablet", spaces=spaces)
    for space in spaces * 4:
        tablet.at(space).save("photo", os.urandom(4 << 20))
    rig.instep("cluster", "remove-node", rig.cluster, 3, *([] if rig.is_control else ["--no-wait"]))
    up.kill(signal.SIGINT)
    up.spawn("cluster", "up", rig.cluster)
    is_healthy = rig.is_healthy(60)
    return not is_healthy, f"started again, the cluster is healthy within 60 s: {is_healthy}"


@case(60)
def space_create_fails_with_an_old_cluster_file(rig: Rig) -> Seen:
    """One node of that file is still in the cluster, and ready. The control uses the current file."""
    _, *leaving = rig.start()
    old = shutil.copy(rig.map, rig.folder / "old.toml")
    for _ in range(3):
        add_node(rig)
    for node in leaving:
        remove_node(rig, node)
    need(rig.is_healthy(30), "the cluster is healthy")
    access = ["--cluster", rig.map if rig.is_control else old, "--admin", rig.cluster / "admin.key", "--timeout", 3]
    failed = sum(rig.attempt("space", "create", f"site{number}", *access).code != 0 for number in range(20))
    return failed > 0, f"{failed} of 20 creations failed"


@case(100)
def wiped_node_never_joins_with_the_file_that_add_node_wrote(rig: Rig) -> Seen:
    """It lost its disk in a power cut, so the others wait for it. In the control it has the file from before."""
    *kept, lost = rig.start()
    tablet = rig.device("tablet")
    tablet.save("order", {"n": 1})
    if rig.is_control:
        lost.map = Path(shutil.copy(rig.map, rig.folder))
    for node in rig.nodes:
        node.kill()
    lost.wipe()
    for node in kept:
        node.start()
    until(lambda: all(node.ask("/readyz")[0] == 503 for node in kept), "the other two wait")
    _propose_a_node(rig).start()
    lost.start()
    took = tablet.time_to_save("order", {"n": 2}, 90)
    return took == NEVER, f"with every node up, a write was saved {after(took)}"


@case(100)
def devices_never_take_the_map_of_a_restored_cluster(rig: Rig) -> Seen:
    """Three nodes are added after the backup, all six are lost, and those three are added again after the restore.

    In the control the tablet is off during the changes that are lost."""
    first, spaces = rig.start(), rig.spaces(80)
    tablet = rig.device("tablet", ["order"], spaces)
    rig.back_up()
    old_file = rig.map.read_text()
    if rig.is_control:
        tablet.stop()
    addresses = [add_node(rig).address for _ in range(3)]
    time.sleep(2)
    _take_the_newest_map(tablet)
    rig.map.write_text(old_file)
    rig.restore(first)
    rig.open()
    for address in addresses:
        add_node(rig, address)
    need(rig.is_healthy(30), "the cluster is healthy")
    need(any(not set(rig.owners(space)) & set(first) for space in spaces), "a space lies on new nodes alone")
    tablet.restart()
    return _all_save(tablet, spaces, 70)


@case(40)
def devices_ignore_the_copied_file_of_a_restored_cluster(rig: Rig) -> Seen:
    """After the backup each node is replaced at a new address. In the control the tablet is off meanwhile."""
    first, spaces = rig.start(), rig.spaces(2)
    tablet = rig.device("tablet", ["order"], spaces)
    rig.back_up()
    old_file = rig.map.read_text()
    if rig.is_control:
        tablet.stop()
    for node in first:
        rig.instep("cluster", "replace-node", rig.cluster, node.index, "--address", rig.next_address(), "--no-wait")
        rig.new_node().start()
        _until_the_change_ends(rig, node)
    time.sleep(2)
    _take_the_newest_map(tablet)
    rig.map.write_text(old_file)
    # The operator vouches for the keys of the replaced nodes.
    for mark in rig.cluster.glob("node-*.removed"):
        mark.unlink()
    rig.restore(first)
    rig.open()
    tablet.stop()
    shutil.copy(rig.map, tablet.data / "cluster.toml")
    tablet.start()
    return _all_save(tablet, spaces, 70)


@case(100)
def revoking_an_admin_again_after_a_restore_wedges_devices(rig: Rig) -> Seen:
    """After the backup, that admin enrolled a tablet and was revoked. In the control the cluster's key enrols it."""
    nodes = rig.start()
    crew, foreman = rig.device("crew"), rig.device("foreman", role="admin")
    order = crew.save("order", {"v": 0})["id"]
    rig.back_up()
    hire = rig.device("hire", role=None)
    key = rig.cluster / "admin.key" if rig.is_control else foreman.data / "device.key"
    rig.instep("space", "grant", rig.space, hire.id, "--role", "writer", "--cluster", rig.map, "--admin", key)
    foreman.kill()
    rig.revoke(rig.space, foreman)
    crew.edit(order, {"v": 1})
    crew.sync()
    until(lambda: hire.syncs(20), "the new tablet syncs")
    rig.restore(nodes)
    rig.revoke(rig.space, foreman)
    rig.grant(rig.space, hire)
    rig.open()

    def is_in_step(tablet: Device) -> bool:
        status = tablet.status()
        return bool(status["in_step"] and status["digest"] == nodes[0].digest(rig.space))

    took = waited(lambda: is_in_step(crew) and is_in_step(hire), 90)
    return took == NEVER, f"the tablets were in step {after(took)}"


@case(60, needs_room=True)
def replace_node_takes_the_only_holder_beside_a_running_node(rig: Rig) -> Seen:
    """One owner has no room for photos, one is down, and the third loses its payload files. The control wipes that."""
    loser, full, dead = rig.init(3, ["--pledge-after", 2])
    disk = rig.disk(Disk, 200, full)
    rig.start()
    writer = rig.device("writer")
    disk.fill(19 << 20)
    writer.fill("order", 1, 200)
    writer.fill("photo", 20, 30_000)
    writer.flush()
    time.sleep(3)
    writer.wipe()
    dead.kill()
    time.sleep(6)
    if rig.is_control:
        loser.wipe()
        loser.start()
    else:
        shutil.rmtree(loser.data / "payloads")
    time.sleep(10)
    command = aside(lambda: rig.attempt("cluster", "replace-node", rig.cluster, dead.index, limit=40))
    waited(command.done, 20)
    is_taken = not command.done() or command.result().code == 0
    return is_taken, "the only holder was given up unasked" if is_taken else "the command refused"


@case(40)
def replacement_fills_a_disk_that_is_too_small(rig: Rig) -> Seen:
    """The space has 64 MiB, and the new node's disk 60. In the control that has 200."""
    *staying, dead = rig.start()
    tablet = rig.device("tablet")
    for _ in range(8):
        tablet.save("photo", os.urandom(8 << 20))
    until(lambda: json.loads(rig.instep("space", "list", "--json", *rig.admin))[0]["bytes"] >= 64 << 20, "it is sized")
    dead.kill()
    replacement, new = f"{dead.index}={rig.next_address()}", rig.new_node()
    rig.disk(Disk, 200 if rig.is_control else 60, new)
    command = aside(lambda: rig.attempt("cluster", "replace-node", rig.cluster, replacement, limit=30))
    until(lambda: new.address in rig.map.read_text(), "the cluster file has the new node")
    new.start()
    ran = command.result()
    is_refused = "do not fit" in ran.error and rig.has_map(1, staying)
    return not (is_refused or rig.is_healthy(10)), f"replace-node exits {ran.code}: {ran.error[-200:]}"
