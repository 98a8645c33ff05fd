"""Disks that hang or vanish, and logs that nobody reads. Under these faults a process goes on running."""

import fcntl
import os
import shutil

from load.drills.hand import JOURNAL, LARGE_BYTES, RECEIPT
from load.drills.patience import SECONDS_TO_GO_WRONG, wait_for
from load.drills.stage import Stage
from load.hanging import hung
from processes import Node, Process


def _save_nothing(stage: Stage) -> None:
    with stage.span("one disk", s=stage.prober.space):
        stage.prober.send(stage.prober.item(RECEIPT), SECONDS_TO_GO_WRONG * 1000)


def _hang(stage: Stage, node: Node) -> None:
    """The node must stop calling itself ready, and then healthy. It comes back by itself, or is killed."""
    with hung(node):
        stage.probe_small_and_large()
        wait_for(f"{node.name} names its disk", lambda: "the disk does not answer" in str(node.ask("/readyz")[1]))
        if stage.dice.random() < 0.7:
            wait_for(f"{node.name} fails /healthz", lambda: node.ask("/healthz")[0] > 200)
        stage.probe_small_and_large()
        if is_killed := stage.dice.random() < 0.3:
            stage.cluster.kill(node)
    if is_killed:
        node.start()


def hang_disk(stage: Stage) -> None:
    _hang(stage, stage.owners(stage.prober)[0])


def hang_after_start(stage: Stage) -> None:
    """A node that has just started does some things for the first time, and none may wait for the disk."""
    node = stage.owners(stage.prober)[0]
    with stage.away(node, "dead"):
        stage.linger(3)
    stage.cluster.await_ready([node])
    stage.linger(0.5)
    _hang(stage, node)


def hang_two_disks(stage: Stage) -> None:
    """A node that confirmed a change before its fsync had returned would show here."""
    first, second, _ = stage.owners(stage.prober)
    with hung(first):
        with hung(second):
            _save_nothing(stage)
        stage.probe_small_and_large()


def _take_folder(process: Process) -> None:
    """In one step, since the process would go on making files in it."""
    shutil.rmtree(process.data.rename(process.data.with_suffix(".removed")))


def remove_folder(stage: Stage) -> None:
    """Beside a dead owner, so that the open files of the removed log would have to be the second copy."""
    robbed, dead, _ = stage.owners(stage.prober)
    with stage.away(dead, "dead"):
        stage.probe()
        logged = robbed.log_file.stat().st_size
        _take_folder(robbed)
        _save_nothing(stage)
        code = robbed.exit_code()
        said = robbed.log_file.read_bytes()[logged:].decode(errors="replace")
        stage.note("robbed", who=robbed.name, code=code, said=said[-3000:])
    robbed.start()


def remove_device_folder(stage: Stage) -> None:
    """It takes no more writes, and those that it has taken are saved all the same."""
    guest, (target,) = stage.author(1)
    with stage.offline(guest.device):
        taken = guest.send(guest.item(JOURNAL, object_id=target))["change"]
        _take_folder(guest.device)
        guest.send(guest.item(JOURNAL, object_id=target), must="fail")

    # The failed write is unconfirmed, so it stays in the outbox. The end shows that it is never offered.
    def is_saved() -> bool:
        unsaved = guest.exchange("GET", f"{guest.base}/unsaved")[1]["changes"]
        return len(unsaved) <= 1 and all(change["id"] != taken for change in unsaved)

    wait_for("the write that was taken is saved", is_saved)
    stage.cluster.kill(guest.device)


def leave_logs_unread(stage: Stage) -> None:
    """Every node and a device log all they can to a full pipe. They still save, and stop when asked to."""
    guest, path = stage.guest(stage.depot, ["photo"]), stage.rig.folder / "unread"
    os.mkfifo(path)
    pipe = os.open(path, os.O_RDWR)
    os.write(pipe, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
    for prefix in (["sh", "-c", 'exec "$@" --log=debug 2>"$0"', path], []):
        for process in [*stage.nodes, guest.device]:
            stage.cluster.stop(process)
            process.prefix = list(prefix)
            stage.start(process)
            stage.cluster.await_ready()
        stage.linger(4 if prefix else 0)
        stage.probe_small_and_large()
        guest.save(guest.item("photo", LARGE_BYTES))
    os.close(pipe)
    path.unlink()
    stage.dismiss(guest)
