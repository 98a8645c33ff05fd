"""Commands go wrong because of what the cluster's folder has, or lacks: a draft, a mark, or a second copy's work."""

import shutil
import signal
import time
from pathlib import Path

from catalogue import Seen, case
from network import Link
from processes import FIRST_NODE_PORT, HOST, Process
from rig import Rig
from waits import NEVER, after, need, until


def _begin(rig: Rig, *words: object, link: Link | None = None) -> Process:
    """A command that runs on the side."""
    command = Process(rig.program, rig.folder / f"command{len(rig.processes)}")
    rig.processes.append(command)
    if link:
        link.carry(command, rig.nodes)
    command.spawn(*words)
    return command


def _draft(rig: Rig, verb: str, *nodes: str) -> None:
    """Begins a change of nodes, and interrupts it while it waits for the new ones."""
    command = _begin(rig, "cluster", verb, rig.cluster, *nodes)
    until(lambda: command.has_logged("Start node"), "the command waits for its new nodes")
    command.kill(signal.SIGINT)


def _second_copy(rig: Rig) -> Path:
    return Path(shutil.copytree(rig.cluster, rig.folder / "second"))


def _line(text: str) -> str:
    return " ".join(text.split())[:200]


@case(60)
def rebuild_passes_over_running_nodes_that_a_draft_leaves_out(rig: Rig) -> Seen:
    """Two nodes are to be replaced, and the new machines have yet to start. The third dies, and the operator rebuilds.

    In the control, no replacement has been begun."""
    old = rig.start()
    tablet = rig.device("tablet")
    if not rig.is_control:
        _draft(rig, "replace-node", f"1={rig.new_node().address}", f"2={rig.new_node().address}")
    old[0].kill()
    places = [f"{HOST}:{FIRST_NODE_PORT + len(rig.nodes) + at}" for at in range(3)]
    rebuilt = rig.attempt("cluster", "rebuild", rig.cluster, *places, "--yes")
    if rebuilt.code != 0:
        return False, _line(rebuilt.error)
    for _ in places:
        rig.new_node().start()
    rig.ready()
    # The new nodes call the old ones every 10 s.
    time.sleep(25)
    took = tablet.time_to_save("order", {"n": 1}, 5)
    return True, f"rebuilt beside two running nodes; 25 s after the new ones started, those save a write {after(took)}"


@case(40)
def one_dead_node_stops_backups_and_revocations_beside_a_draft(rig: Rig) -> Seen:
    """Two nodes are to be replaced, and the new machines have yet to start. The third dies. The two go on saving.

    In the control, no replacement has been begun."""
    old = rig.start()
    tablet, stolen = rig.device("tablet"), rig.enrol("stolen")
    if not rig.is_control:
        _draft(rig, "replace-node", f"1={rig.new_node().address}", f"2={rig.new_node().address}")
    old[0].kill()
    tablet.save("order", {"n": 1})
    commands: dict[str, list[object]] = {
        "status": [],
        "backup": [rig.folder / "backup"],
        "revoke": [stolen.id],
        "abort": [],
    }
    ran = {verb: rig.attempt("cluster", verb, rig.cluster, *more) for verb, more in commands.items()}
    failed = {verb: it.error.partition("\n")[0] for verb, it in ran.items() if it.code != 0}
    return bool(failed), f"the cluster saves, and these commands fail: {failed}"


@case(60)
def a_second_folder_opens_a_half_restored_space(rig: Rig) -> Seen:
    """A restore from the backup machine's copy of the folder is interrupted. The operator opens from their own.

    In the control, they open from that copy."""
    nodes = rig.start()
    writer = rig.device("writer")
    orders = writer.fill("order", 3000, 1000, step=10)
    writer.flush()
    writer.wipe()
    second, backup = _second_copy(rig), rig.folder / "backup"
    rig.instep("cluster", "backup", second, backup)
    for node in nodes:
        node.wipe()
    rig.instep("cluster", "rebuild", second, *(f"{HOST}:{FIRST_NODE_PORT + at}" for at in range(3, 6)), "--yes")
    for file in [second / "cluster.toml", *second.glob("node-*")]:
        shutil.copy(file, rig.cluster)
    for _ in nodes:
        rig.new_node().start()
    rig.ready()

    restoring = _begin(rig, "cluster", "restore", second, backup, "--yes", link=Link(kbit=2000))
    until(lambda: rig.nodes[-1].space(rig.space).get("objects", 0) > 100, "a part is restored")
    restoring.kill(signal.SIGINT)
    folder = second if rig.is_control else rig.cluster
    rig.instep("cluster", "status", folder)
    opened = rig.attempt("cluster", "open", folder)
    if opened.code != 0:
        return False, _line(opened.error)
    held = rig.device("office").held("order")
    return held < len(orders), f"opened; a new device is in step with {held} of {len(orders)} orders"


@case(40)
def abort_lets_open_pass_with_a_key_that_had_been_replaced(rig: Rig) -> Seen:
    """A node is replaced, as for a leaked key, and folders from before are put back. `open` has to refuse.

    A second replacement, at a wrong address, has been aborted meanwhile. In the control, none was begun."""
    old = rig.start()
    rig.back_up()
    # With the newest cluster file, the others would keep that key out by themselves.
    old_file = Path(shutil.copy(rig.map, rig.folder / "old.toml"))
    for node in old:
        node.map = old_file
    successor = rig.new_node()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}", "--no-wait")
    successor.start()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}")
    rig.restore(old)
    if not rig.is_control:
        rig.instep("cluster", "replace-node", rig.cluster, f"2={rig.next_address()}", "--no-wait")
        rig.instep("cluster", "abort", rig.cluster)
    rig.instep("cluster", "remove-node", rig.cluster, successor.index)
    rig.instep("cluster", "status", rig.cluster)
    opened = rig.attempt("cluster", "open", rig.cluster)
    return opened.code == 0 and old[2].is_ready(), f"`open` exits with {opened.code}: {_line(opened.error)}"


@case(30)
def replace_node_succeeds_with_no_new_node_after_the_timers_repair(rig: Rig) -> Seen:
    """The timer's copy of the folder has removed a dead node, and the operator then replaces it in place from theirs.

    In the control, both use one folder."""
    nodes = rig.start(4)
    timers = rig.cluster if rig.is_control else _second_copy(rig)
    nodes[1].kill()
    time.sleep(3)
    rig.instep("cluster", "repair", timers, "--after", "1s")
    need(nodes[0].metric("map_version") == 2, "the node has been removed")
    replaced = rig.attempt("cluster", "replace-node", rig.cluster, 1, limit=10)
    return replaced.code == 0, f"it exits with {replaced.code}: {_line(f'{replaced.error} {replaced.out}')}"


@case(90)
def a_tablet_that_was_set_up_with_a_draft_never_takes_its_rival(rig: Rig) -> Seen:
    """`add-node` waits for its machine, and a tablet is set up with the cluster file meanwhile. Its space is moved
    from a second copy of the folder, by a map of the draft's version.

    In the control, it is moved from the first."""
    nodes = rig.start(7)
    second = _second_copy(rig)
    owners = {node.index for node in rig.owners()}
    _draft(rig, "add-node", rig.next_address())
    tablet = rig.device("tablet")
    tablet.save("order", {"n": 1})
    folder = rig.cluster if rig.is_control else second
    others = ",".join([str(node.index) for node in nodes if node.index not in owners][:3])
    rig.instep(
        "space",
        "move",
        rig.space,
        "--to",
        others,
        "--cluster",
        folder / "cluster.toml",
        "--admin",
        folder / "admin.key",
    )
    need(rig.is_healthy(30), "the cluster is healthy")
    took = tablet.time_to_save("order", {"n": 2}, 60)
    problem = tablet.status().get("problem")
    revoked = rig.attempt("space", "revoke", rig.space, tablet.id, *rig.admin)
    seen = f"its write is saved {after(took)} (problem: {problem}); `space revoke` exits with {revoked.code}"
    return took == NEVER or revoked.code != 0, seen
