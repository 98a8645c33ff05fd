"""`node run --payloads`: the second disk is judged by the first, or is missing and nobody notices."""

import os
import shutil

from cases.backups import _lacking, _open, _rebuild
from catalogue import Seen, case
from disks import Disk
from processes import Node
from rig import Rig
from waits import NEVER, after, need, shell, until, waited


def _second_disk(rig: Rig, node: Node, mib: int) -> Disk:
    disk = rig.disk(Disk, mib)
    node.flags += ["--payloads", disk.path]
    return disk


def _refusal(node: Node) -> str:
    """What a start ends with, if it does."""
    node.log_file.write_text("")
    node.start()
    waited(lambda: not node.is_running() or node.is_ready(), 30)
    return "" if node.is_running() else node.log_file.read_text()


@case(30)
def payloads_on_a_second_disk_are_judged_by_the_first(rig: Rig) -> Seen:
    """Particular/ServiceControl 3782. Photos go on a large cheap disk, and the log on a small fast one."""
    for node in rig.init():
        rig.disk(Disk, 100, node)
    disks = [_second_disk(rig, node, 400) for node in rig.nodes]
    nodes, office = rig.start(), rig.device("office")
    took = office.time_to_save("cad", os.urandom(120 << 20), 60)
    need(rig.is_healthy(60), "all three have it")
    free = shutil.disk_usage(disks[0].path).free
    is_told = waited(lambda: abs(nodes[0].metric("payload_disk_free_bytes") - free) < 10 << 20, 20) < NEVER
    for disk in disks:
        disk.fill()
    office.create("photo", os.urandom(1 << 20))
    is_full = waited(lambda: any(node.metric("lacks_room") for node in nodes), 30) < NEVER
    small = rig.device("tablet", ["order"]).time_to_save("order", {"n": 1}, 20)
    seen = f"120 MiB are saved {after(took)}; the metric is right: {is_told}; once it is full, that shows: {is_full}"
    return NEVER in (took, small) or not is_told or not is_full, f"{seen}, and an order is saved {after(small)}"


@case(40)
def a_second_disk_that_is_not_mounted_goes_unnoticed(rig: Rig) -> Seen:
    """The node begins with one disk, and its payloads are moved."""
    node, other, _ = rig.start()
    camera = rig.device("camera")
    written = [camera.save("photo", os.urandom(300_000))]
    need(rig.is_healthy(30), "all three have it")
    node.stop()
    disk, mount = rig.disk(Disk, 100), rig.folder / "mount"
    mount.mkdir()
    node.flags += ["--payloads", mount]
    refusals = {"is its disk mounted?": _refusal(node)}
    shell("mount", "--bind", disk.path, mount)
    refusals["into it first"] = _refusal(node)
    shell("mv", node.data / "payloads", mount)
    need(not _refusal(node), "it starts with its payloads moved")
    written.append(camera.save("photo", os.urandom(300_000)))
    until(lambda: len(list(mount.glob("payloads/*/*/*"))) == 2, "the second disk has both photos")
    shell("umount", "--lazy", mount)
    has_stopped = waited(lambda: not node.is_running(), 30) < NEVER
    node.kill()
    refusals["Mount its disk"] = _refusal(node)
    refusals["which is missing"] = rig.attempt("verify", node.data).error
    refusals["nothing was restored"] = rig.attempt("cluster", "restore", rig.cluster, node.data, "--yes").error
    shell("mount", "--bind", disk.path, mount)
    other.stop()
    other.flags += ["--payloads", mount]
    refusals["another node"] = _refusal(other)
    unrefused = {words: said for words, said in refusals.items() if words not in said}
    kept = shutil.copytree(node.data, rig.folder / "kept", symlinks=True)
    camera.kill()
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, kept, "--yes")
    _open(rig)
    lacking = _lacking(rig, written)
    shell("umount", mount)
    is_wrong = bool(unrefused) or not has_stopped or restored.code != 0 or lacking > 0
    return is_wrong, f"not refused: {unrefused}; it has stopped: {has_stopped}; {restored}; lacking: {lacking}"


@case(20)
def a_node_that_has_lost_its_second_disk_is_not_refilled(rig: Rig) -> Seen:
    """As the manual has it: the link is removed, and the node starts on an empty disk."""
    disk = _second_disk(rig, rig.init()[0], 100)
    node, camera = rig.start()[0], rig.device("camera")
    camera.fill("photo", 20, 100_000)
    camera.flush()
    need(rig.is_healthy(30), "all three have them")
    camera.kill()
    node.stop()
    shutil.rmtree(disk.path / "payloads")
    (node.data / "payloads").unlink()
    node.start()
    took = waited(lambda: len(list(disk.path.glob("payloads/*/*/*"))) == 20 and rig.is_healthy(1), 60)
    return took == NEVER, f"it has its photos again {after(took)}"
