"""Disks that fill, on nodes and on a device."""

import contextlib
import shutil
import signal
import time
from collections.abc import Iterator

from load.drills import dead_nodes
from load.drills.cluster import frozen
from load.drills.hand import JOURNAL, LARGE_BYTES, RECEIPT, Hand
from load.drills.patience import SECONDS_TO_GO_WRONG, wait_for
from load.drills.stage import Stage
from processes import Node, Process
from waits import shell

# What a small disk has free, of which 12 MiB or more are headroom, and what is then too much for it.
FREE_BYTES = 30 << 20
TOO_MANY_BYTES = 32 << 20


@contextlib.contextmanager
def _cramped(stage: Stage, process: Process, free_bytes: int) -> Iterator[None]:
    disk = stage.world.disks[process]
    with stage.span("fault", what="full", who=[process.name]):
        with frozen(process):
            shell("mount", "-o", f"remount,size={shutil.disk_usage(disk.path).used + free_bytes}", disk.path)
        yield
        shell("mount", "-o", f"remount,size={disk.mib}m", disk.path)


def _write_until_full(stage: Stage, node: Node, *or_all_of: Node) -> None:
    def is_full(it: Node) -> bool:
        return it.metric("storage_full") == 1

    def write_and_ask() -> bool:
        stage.prober.send_all([stage.prober.item(RECEIPT) for _ in range(5)])
        return is_full(node) or (bool(or_all_of) and all(map(is_full, or_all_of)))

    wait_for(f"{node.name} says that its disk is full", write_and_ask)


def _await_problem(hand: Hand, words: str) -> None:
    wait_for(f"{hand.device.name} says `{words}`", lambda: words in (hand.state()["problem"] or ""))


@contextlib.contextmanager
def _counting(stage: Stage, hand: Hand, counter: str) -> Iterator[None]:
    """A device says that its disk is full while the last photos that fit are still coming. Those do not count."""
    began, before = time.time(), hand.state()
    yield
    after = hand.state()
    kept = max(0, before["pending"] - after["pending"]) * LARGE_BYTES
    stage.note("traffic", t0=began, d=hand.device.name, bytes=after[counter] - before[counter] - kept)


def fill_disk(stage: Stage) -> None:
    """The node may be restarted while it is full. Once it has room and says that it is ready, another is wiped."""
    full, other, _ = stage.owners(stage.prober)
    with _cramped(stage, full, stage.dice.choice([0, 0, 100_000])):
        _write_until_full(stage, full)
        stage.probe_small_and_large()
        if stage.dice.random() < 0.6:
            stage.dice.choice([stage.cluster.stop, stage.cluster.kill])(full)
            full.start()
            wait_for(f"{full.name} has metrics", lambda: full.ask("/metrics")[0] == 200)
        stage.linger(4)
        stage.probe_small_and_large()
    stage.cluster.await_ready()
    other.wipe()
    other.start()


def fill_all_disks(stage: Stage) -> None:
    """Saving stops, and goes on by itself when two have room."""
    first, second, last = stage.owners(stage.prober)
    with _cramped(stage, last, 0):
        with _cramped(stage, first, 0):
            with _cramped(stage, second, 0):
                # A node may free a few pages. If the others then fill before it, it has no more to write.
                _write_until_full(stage, first, second, last)
                stage.linger(6)
            _write_until_full(stage, first)
        stage.probe_small_and_large()


def fill_pledged_disk(stage: Stage) -> None:
    """Two owners are pledged, and the disk of one fills. The other must go on with the third when that is back."""
    dead, sound, full = stage.owners(stage.prober)
    with contextlib.ExitStack() as until_the_end:
        with stage.away(dead, "dead"):
            time.sleep(SECONDS_TO_GO_WRONG)
            dead_nodes.restart(stage, [sound], signal.SIGTERM)
            until_the_end.enter_context(_cramped(stage, full, 0))
            _write_until_full(stage, full)
        stage.probe_small_and_large()


def upload_too_much(stage: Stage) -> None:
    """No owner has room for it. It is not sent, the device says why, and small writes pass it."""
    guest, (target,) = stage.author(1)
    with stage.world.pacing.lull(), contextlib.ExitStack() as disks:
        for node in stage.owners(guest):
            disks.enter_context(_cramped(stage, node, FREE_BYTES))
        with _counting(stage, guest, "bytes_sent"):
            guest.send(guest.item(JOURNAL, TOO_MANY_BYTES))
            _await_problem(guest, "no room for a payload")
            guest.save(guest.item(JOURNAL, object_id=target))
            stage.probe()
            time.sleep(SECONDS_TO_GO_WRONG)
    stage.dismiss(guest)


def widen_past_disk(stage: Stage) -> None:
    """Fetching pauses and says why. Writes, heads and narrowing go on, after a restart too."""
    author, (target,) = stage.author(1)
    author.choose([JOURNAL, "photo"])
    for _ in range(TOO_MANY_BYTES // LARGE_BYTES):
        author.save(author.item("photo", LARGE_BYTES))
    tablet = stage.guest(author.space, [JOURNAL], has_own_disk=True)

    def exchange_edits() -> None:
        tablet.save(tablet.item(JOURNAL, object_id=target))
        edit = author.save(author.item(JOURNAL, object_id=target))["change"]
        wait_for("the full device holds an edit", lambda: edit in tablet.get(target)[1]["held_heads"])

    with stage.world.pacing.lull(), _cramped(stage, tablet.device, FREE_BYTES):
        tablet.choose([JOURNAL, "photo"])
        for _ in range(2):
            _await_problem(tablet, "the disk is full")
            exchange_edits()
            with _counting(stage, tablet, "bytes_received"):
                time.sleep(SECONDS_TO_GO_WRONG)
            tablet.objects("photo")
            with stage.device_down(tablet.device):
                pass
        tablet.choose([JOURNAL])
        tablet.catch_up()
    stage.dismiss(tablet)
    stage.dismiss(author)
