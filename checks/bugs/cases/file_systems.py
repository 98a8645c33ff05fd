"""What a node meets only on some file systems."""

import contextlib
import time

from catalogue import Seen, case
from disks import Btrfs, Ext4, FaultyDisk
from rig import Rig
from waits import NEVER, after, need, shell, until, waited


@case(60)
def one_bad_sector_fails_a_whole_folio(rig: Rig) -> Seen:
    """A co-owner catches up, so the log is read in order. In the control the page is sound."""
    node, behind, third = rig.init()
    disk = rig.disk(FaultyDisk, 300, node)
    rig.start()
    writer = rig.device("writer")
    behind.stop()
    writer.fill("note", 3000, 10_000)
    writer.flush()
    time.sleep(6)
    node.stop()
    log = max((node.data / "store/log").iterdir(), key=lambda file: file.stat().st_size)
    if not rig.is_control:
        disk.spoil(log, log.stat().st_size * 2 // 3)
    # As a backup program might. It leaves large folios in the cache, and one of them unread.
    with contextlib.suppress(OSError), log.open("rb", buffering=0) as file:
        while file.read(1 << 20):
            pass
    node.start()
    behind.start()
    third.pause()
    took = waited(lambda: node.has_logged("is set apart") or behind.digest(rig.space) == node.digest(rig.space), 15)
    third.resume()
    time.sleep(5)
    is_apart = node.has_logged("is set apart")
    need(is_apart or rig.is_control or node.metric("mended_blocks_total"), f"the page is read ({after(took)})")
    return is_apart, "the log was set apart" if is_apart else "parity was enough"


@case(60)
def full_btrfs_ends_a_node_when_another_restarts(rig: Rig) -> Seen:
    """The third owner is dead, so the two have to write their ledgers. In the control the disk has room."""
    return _restart_beside_a_full_btrfs(rig, has_snapshot=False)


@case(60)
def full_btrfs_with_a_snapshot_ends_a_node_when_another_restarts(rig: Rig) -> Seen:
    """The snapshot shares the ledger's blocks, so that overwriting them needs room."""
    return _restart_beside_a_full_btrfs(rig, has_snapshot=True)


def _restart_beside_a_full_btrfs(rig: Rig, has_snapshot: bool) -> Seen:
    full, other, dead = rig.init()
    disk = rig.disk(Btrfs, 256, full)
    shell("btrfs", "quota", "disable", disk.path)
    rig.start()
    writer = rig.device("writer")
    writer.save("note", {"n": 0})
    time.sleep(3)
    dead.kill()
    if has_snapshot:
        time.sleep(3)
        shell("btrfs", "subvolume", "snapshot", "-r", disk.path, disk.path / "snapshot")
    for _ in range(0 if rig.is_control else 3):
        disk.fill()
        shell("sync", "--file-system", disk.path)
    need(rig.is_control or disk.free() == 0, "the disk is full")
    time.sleep(4)
    other.restart()
    took = waited(lambda: not full.is_running(), 8)
    if took < NEVER:
        return True, f"the full node stopped {after(took)}"
    if not rig.is_control:
        disk.unfill()
    if has_snapshot:
        # The other has restarted without a receipt, and so has to read the third first.
        dead.start()
        until(lambda: other.is_ready() and full.is_ready(), "both are ready", 30)
        dead.kill()
    took = writer.time_to_save("note", {"n": 1}, 30)
    return took == NEVER, f"a small write was saved {after(took)}"


@case(120)
def a_node_on_a_full_btrfs_has_no_way_back_after_a_deletion(rig: Rig) -> Seen:
    """The node's own log has filled the disk, and the other two have gone on. The control is on ext4.

    A small btrfs may have no room to free any. The node then has to say so, and to refill from an empty folder."""
    full = rig.init()[0]
    disk = rig.disk(Ext4 if rig.is_control else Btrfs, 300, full)
    if not rig.is_control:
        shell("btrfs", "quota", "disable", disk.path)
    rig.start()
    doomed = rig.device("doomed", spaces=[rig.new_space("doomed")])
    kept = rig.device("kept")
    for _ in range(40):
        doomed.fill("note", 12_000, 250)
        kept.fill("note", 3000, 250)
        doomed.flush()
        kept.flush()
    until(lambda: not full.is_ready(), "the node is full")
    rig.revoke("doomed", doomed)
    rig.instep("space", "delete", "doomed", "--yes", *rig.admin)

    def has_recovered() -> bool:
        is_in_step = full.digest(rig.space) == rig.nodes[1].digest(rig.space)
        return is_in_step and full.is_ready() and disk.free() > 100 << 20

    if not rig.is_control and waited(has_recovered, 20) == NEVER and not full.is_ready():
        if rig.is_healthy(1):
            return True, "the cluster counts as healthy"
        full.wipe()
        shell("sync", "--file-system", disk.path)
        full.start()
    took = waited(has_recovered, 90)
    return took == NEVER, f"the node recovered {after(took)}, and has {disk.free() >> 20} MiB free"


@case(40)
def restarts_on_overlayfs_close_a_space(rig: Rig) -> Seen:
    """The folders become a lower layer, as when a container is committed. In the control they stay as they are."""
    nodes = rig.start()
    writer = rig.device("writer")
    writer.save("note", {"n": 0})
    for node in nodes:
        node.stop()
    for node in [] if rig.is_control else nodes:
        upper, work, merged = (rig.folder / f"{node.name}-{layer}" for layer in ("upper", "work", "merged"))
        for folder in (upper, work, merged):
            folder.mkdir()
        shell("mount", "-t", "overlay", "overlay", f"-olowerdir={node.data},upperdir={upper},workdir={work}", merged)
        node.data = merged
    for _ in range(2):
        for node in nodes:
            node.stop()
        for node in nodes:
            node.start()
        rig.ready()
    took = writer.time_to_save("note", {"n": 1}, 15)
    return took == NEVER, f"a small write was saved {after(took)}"
