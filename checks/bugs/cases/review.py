"""Late records, backups that give way, the units in deploy/, and what SQLite does beside its database."""

import json
import os
import shutil
import signal
import subprocess
import time

from catalogue import Seen, case
from network import Link
from processes import Node
from rig import Ran, Rig
from waits import NEVER, aside, need, now, say, shell, until


def _log_bytes(node: Node) -> int:
    return sum(file.stat().st_size for file in (node.data / "store/log").iterdir())


def _far_apart(rig: Rig) -> Link:
    nodes, link = rig.init(), Link(rtt=0.1)
    for node in nodes:
        link.carry(node, nodes)
    rig.start()
    return link


def _crash_in(rig: Rig, link: Link, *words: object) -> Node:
    """The machine with this command and a node crashes when only that node has logged it. In the control, earlier."""
    time.sleep(2)
    crashed, sizes = rig.nodes[0], [_log_bytes(node) for node in rig.nodes]

    def grown() -> list[Node]:
        return [node for node, size in zip(rig.nodes, sizes, strict=True) if _log_bytes(node) > size]

    if not rig.is_control:
        with subprocess.Popen([str(word) for word in (rig.program, *words)]) as command:
            until(grown, "an owner logs it", 40, 0.002)
            crashed = grown()[0]
            command.kill()
            crashed.send(signal.SIGKILL)
            link.cut()
        time.sleep(1)
        need(grown() == [crashed], "only the crashed owner has it")
    crashed.kill()
    return crashed


@case(50)
def rule_in_doubt_cannot_be_lifted_and_deletes_later(rig: Rig) -> Seen:
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    retain = ["space", "retain", "yard", "--type", "order", "--yes", *rig.admin, "--keep"]
    crashed = _crash_in(rig, link, *retain, "4s")
    need(not json.loads(rig.instep("space", "retain", "yard", "--json", *rig.admin)), "no rule is shown")
    lift = rig.attempt(*retain, "forever")
    orders = [tablet.save("order", {"n": number})["id"] for number in range(10)]
    crashed.start()
    need(rig.is_healthy(60), "the cluster is healthy again")
    for _ in range(2):
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        time.sleep(5)
    tablet.sync()
    left = sum(map(tablet.has, orders))
    return left < 10, f"{left} of 10 orders are left; the lift said: {lift}"


@case(40)
def interrupted_space_delete_takes_all_that_was_saved_since(rig: Rig) -> Seen:
    """The deletion may take effect late. But no write may be confirmed meanwhile, and the operator has to be told."""
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    crashed = _crash_in(rig, link, "space", "delete", "yard", "--yes", *rig.admin)
    is_saved = tablet.time_to_save("order", {"n": 1}, 15) < NEVER
    status = rig.instep("cluster", "status", rig.cluster)
    is_shown = "may yet take effect" in status and "cannot save" in status
    crashed.start()
    rig.ready()
    rig.instep("cluster", "repair", rig.cluster)
    need(rig.is_healthy(60), "the cluster is healthy again")
    time.sleep(3)
    is_deleted = rig.attempt("space", "members", "yard", *rig.admin).code != 0
    need(is_deleted or is_saved, "the write is saved if nothing is deleted")
    is_journalled = any("delete_space" in file.read_text() for file in rig.cluster.glob("journal/0*"))
    seen = f"deleted: {is_deleted}; a later write saved: {is_saved}; shown: {is_shown}; journalled: {is_journalled}"
    return is_deleted and (is_saved or not is_shown or not is_journalled), seen


def _revoke_an_admin_beside_its_hidden_grant(rig: Rig, is_by_itself: bool = False) -> tuple[bool, Ran]:
    """Gives whether the grant has taken effect afterwards, and what the revocation said."""
    link = _far_apart(rig)
    admin, guest = rig.enrol("admin", role="admin"), rig.enrol("guest", role=None)
    key = admin.data / "device.key"
    crashed = _crash_in(
        rig, link, "space", "grant", "yard", guest.id, "--role", "writer", "--cluster", rig.map, "--admin", key
    )
    access = ["--cluster", rig.map, "--admin", key] if is_by_itself else rig.admin
    revoked = rig.attempt("space", "revoke", "yard", admin.id, *access)
    need(admin.id not in rig.instep("space", "members", "yard", "--json", *rig.admin), "the admin is revoked")
    need(guest.id not in rig.instep("space", "members", "yard", "--json", *rig.admin), "the guest is no member")
    crashed.start()
    need(rig.is_healthy(60), "the cluster is healthy again")
    time.sleep(2)
    is_in = guest.id in rig.instep("space", "members", "yard", "--json", *rig.admin)
    return is_in, revoked


@case(40)
def revoked_admin_lets_a_device_in_after_the_members_were_checked(rig: Rig) -> Seen:
    is_in, revoked = _revoke_an_admin_beside_its_hidden_grant(rig)
    return is_in and revoked.code == 0, f"the guest is a member: {is_in}; the revocation said: {revoked}"


@case(40)
def grant_on_a_crashed_owner_takes_effect_after_its_admin_was_revoked(rig: Rig) -> Seen:
    is_in, revoked = _revoke_an_admin_beside_its_hidden_grant(rig)
    return is_in, f"the guest is a member: {is_in}; the revocation exited with {revoked.code}"


@case(40)
def grant_on_a_crashed_owner_takes_effect_after_its_admin_has_revoked_itself(rig: Rig) -> Seen:
    is_in, revoked = _revoke_an_admin_beside_its_hidden_grant(rig, is_by_itself=True)
    return is_in, f"the guest is a member: {is_in}; the revocation said: {revoked}"


@case(40)
def backup_gives_up_its_only_copy_after_disks_were_rolled_back(rig: Rig) -> Seen:
    """Snapshots are put back in place, as files with their old identities. The members have not changed meanwhile."""
    nodes = rig.start()
    writer, office = rig.device("writer"), rig.enrol("office")
    folder = rig.folder / "backup"
    from disks import Ext4

    disks = [rig.disk(Ext4, 200) for _ in nodes]
    for node, disk in zip(nodes, disks, strict=True):
        node.wipe()
        node.data = disk.path / node.name
        node.start()
        rig.ready()
        need(rig.is_healthy(60), "the node is refilled")
    images = [disk.image for disk in disks]

    def with_images(work) -> None:  # type: ignore[no-untyped-def]
        for node in nodes:
            node.stop()
        for disk, image in zip(disks, images, strict=True):
            shell("umount", disk.path)
            work(image)
            shell("mount", "-o", "loop", image, disk.path)
        for node in nodes:
            node.start()
        rig.ready()

    with_images(lambda image: shell("cp", "--sparse=always", image, f"{image}.snapshot"))
    orders = [writer.save("order", {"n": number})["id"] for number in range(20)]
    writer.wipe()
    rig.instep("cluster", "backup", rig.cluster, folder)
    if not rig.is_control:
        with_images(lambda image: os.replace(f"{image}.snapshot", image))
    for _ in range(2):
        say(rig.attempt("cluster", "backup", rig.cluster, folder, "--undo-days", 0))
    addresses = [node.address for node in nodes]
    for node in nodes:
        node.wipe()
    rig.instep("cluster", "rebuild", rig.cluster, *addresses, "--yes")
    for _ in addresses:
        rig.new_node().start()
    rig.ready()
    rig.instep("cluster", "restore", rig.cluster, folder, "--yes")
    rig.instep("cluster", "status", rig.cluster)
    rig.instep("cluster", "open", rig.cluster)
    office = rig.device("newcomer", waits=False)
    office.syncs(20)
    left = sum(map(office.has, orders))
    return left < 20, f"{left} of the 20 orders that the backup had are restored"


@case(45)
def overlapping_queries_let_the_tables_log_grow_without_end(rig: Rig) -> Seen:
    """Three reports run side by side while 200 rows are edited. In the control there is one."""
    rig.start()
    tablet = rig.device("tablet")
    ids = [
        it["id"] for it in tablet.batch([{"type": "order", "patch": {"n": n, "text": "x" * 300}} for n in range(2000)])
    ]
    tablet.ok("PUT", f"{tablet.base}/tables/order", {"indexes": [["n"]], "search": []})
    end = now() + 30
    sql = 'SELECT count(*) FROM "order" a, "order" b WHERE a.held_heads < b.held_heads'

    def report() -> None:
        while now() < end:
            tablet.ok("POST", f"{tablet.base}/query", {"sql": sql})

    reports = [aside(report) for _ in range(1 if rig.is_control else 3)]
    sizes, turn = [], 0
    while now() < end:
        turn += 1
        tablet.batch([{"object": it, "patch": {"n": turn}} for it in ids[turn % 100 :: 100]])
        sizes.append(sum(file.stat().st_size for file in tablet.data.glob("derived/*/rows.sqlite-wal")) >> 20)
        time.sleep(0.1)
    for it in reports:
        it.result()
    database = sum(file.stat().st_size for file in tablet.data.glob("derived/*/rows.sqlite")) >> 10
    return max(sizes) > 16, f"the log had {sizes[:: len(sizes) // 6]} MiB, beside a database of {database} KiB"


@case(30)
def table_needs_room_outside_the_devices_folder(rig: Rig) -> Seen:
    """The system's temporary folder has 1 MiB. In the control it has 200."""
    from disks import Disk

    rig.start()
    os.environ["TMPDIR"] = str(rig.disk(Disk, 200 if rig.is_control else 1).path)
    tablet = rig.device("tablet")
    for _ in range(8):
        tablet.batch([{"type": "order", "patch": {"customer": os.urandom(60).hex()}} for _ in range(5000)])
    status, reply = tablet.call("PUT", f"{tablet.base}/tables/order", {"indexes": [["customer"]], "search": []})
    free = shutil.disk_usage(tablet.data).free >> 20
    return status >= 400, f"keep_table gave {status} {reply}, with {free} MiB free in the device's folder"
