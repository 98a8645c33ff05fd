"""`cluster repair` after `cluster revoke`, undoing a deletion by the manual, and restores from two folders."""

import shutil
import subprocess

from cases.backups import _rebuild
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import NEVER, need, until


def _is_member(rig: Rig, device: Device) -> bool:
    return device.id in rig.instep("space", "members", "yard", "--json", *rig.admin)


@case(40)
def repair_leaves_a_revoked_device_in_a_space_that_it_has_compared_before(rig: Rig) -> Seen:
    """Two of its owners miss `cluster revoke`. In the control, `cluster repair` has not run before that."""
    nodes, owners = rig.start(4), rig.owners()
    rig.spaces_owned_by(tuple(node.index for node in nodes if node is not owners[1]))
    stolen = rig.device("stolen")
    need(rig.is_healthy(30), "the cluster is healthy")
    if not rig.is_control:
        rig.instep("cluster", "repair", rig.cluster)
    for node in owners[1:]:
        node.stop()
    revoked = rig.attempt("cluster", "revoke", rig.cluster, stolen.id)
    need(revoked.code == 1, f"the revocation does not reach the space: {revoked}")
    need(any(stolen.id in file.read_text() for file in rig.cluster.glob("journal/0*")), f"it is noted: {revoked}")
    for node in owners[1:]:
        node.start()
    rig.ready()
    stolen.save("order", {"n": 1})
    repairs = [rig.attempt("cluster", "repair", rig.cluster).code for _ in range(2)]
    is_in, saves = _is_member(rig, stolen), False
    if is_in:
        saves = stolen.time_to_save("order", {"n": 2}, 5) < NEVER
    return is_in, f"repairs exit with {repairs}; healthy: {rig.is_healthy(5)}; a member: {is_in}; it saves: {saves}"


@case(20)
def a_restore_from_an_old_disk_ends_another_folders_interrupted_restore(rig: Rig) -> Seen:
    """The backup's restore is killed, and an old node's folder is restored. In the control, from the same folder."""
    nodes, tablet = rig.start(), rig.device("tablet")
    need(rig.is_healthy(30), "the cluster is healthy")
    nodes[0].stop()
    survivor, backup = shutil.copytree(nodes[0].data, rig.folder / "survivor"), rig.folder / "backup"
    tablet.fill("order", 3000, 10_000, 10)
    tablet.flush()
    tablet.wipe()
    rig.instep("cluster", "backup", rig.cluster, backup)
    _rebuild(rig)
    folder = rig.cluster if rig.is_control else shutil.copytree(rig.cluster, rig.folder / "second")

    def objects() -> int:
        return int(rig.nodes[3].space(rig.space).get("objects", 0))

    with subprocess.Popen([rig.program, "cluster", "restore", folder, backup, "--yes"]) as restore:
        until(lambda: objects() > 50, "the restore has begun", 20, 0.005)
        restore.kill()
    rig.instep("cluster", "restore", rig.cluster, survivor, "--yes")
    need(objects() < 3000, "the restore was cut short")
    opened = rig.attempt("cluster", "open", rig.cluster)
    return opened.code == 0, f"`open` exits with {opened.code}, with {objects()} of 3,000 orders"
