"""The journal has an entry that no longer tells the state of its space, and a restore goes by it."""

import json
import re
import time
from pathlib import Path

from cases.audits import _second_folder
from cases.suspected import _roll_back, _snapshot, _start_on_images
from cases.upgrading import switch
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import need, until


def _retain(rig: Rig, keep: str, *more: object) -> None:
    rig.instep("space", "retain", "yard", "--type", "order", "--keep", keep, "--yes", *more)


def _expire(rig: Rig, device: Device) -> None:
    def has_expired() -> bool:
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        device.sync()
        return not device.held("order")

    until(has_expired, "the orders expire", pause=0.5)


def _roles(rig: Rig) -> list[str]:
    members = json.loads(rig.instep("space", "members", "yard", "--json", *rig.admin))["members"]
    return [member["role"] for member in members]


def _rebuild_and_restore(rig: Rig, backup: Path) -> None:
    addresses = [node.address for node in rig.nodes[:3]]
    for node in rig.nodes:
        node.wipe()
    rig.instep("cluster", "rebuild", rig.cluster, *addresses, "--yes")
    for _ in addresses:
        rig.new_node().start()
    rig.ready()
    rig.instep("cluster", "restore", rig.cluster, backup, "--yes")
    rig.open()


@case(30)
def a_restore_deletes_all_that_was_saved_since_a_lost_rule_was_taken_out_of_the_journal(rig: Rig) -> Seen:
    """A mistaken rule expires the orders, and the disks are rolled back. `cluster repair` names the lost rule, and
    the operator takes that out of the journal as it advises. Later, a fresh backup is restored into the open space.

    In the control, the disks are rolled back before anything has expired."""
    disks, first = _start_on_images(rig), rig.device("first")
    first.save("order", {"n": 0})
    _snapshot(disks)
    _retain(rig, "2s", *rig.admin)
    if not rig.is_control:
        _expire(rig, first)
    first.wipe()
    _roll_back(rig, disks)
    named = re.findall(r"take it out of (\S+\.json)", rig.attempt("cluster", "repair", rig.cluster).error)
    need(named, "repair names what is lost")
    for entry in named:
        Path(entry).unlink()
    rig.instep("cluster", "repair", rig.cluster)
    rig.instep("cluster", "expire", rig.cluster, "--yes")
    need(rig.is_healthy(30), "the cluster is healthy")

    tablet = rig.device("tablet")
    orders = [tablet.save("order", {"n": number})["id"] for number in range(20)]
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    restored = rig.attempt("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes")
    rig.open()
    tablet.sync()
    office = rig.device("office")
    left, held = sum(map(office.has, orders)), sum(map(tablet.has, orders))
    return left < 20, f"the restore exits with {restored.code}; of 20 orders {left} are left, {held} on the tablet"


@case(20)
def a_restore_lets_in_a_tablet_whose_second_revocation_repair_has_seen(rig: Rig) -> Seen:
    """A tablet is revoked. From another folder it is reinstated and, after a backup, revoked again. Then repair runs.

    In the control, the first revocation is from that other folder too."""
    rig.start()
    tablet, other = rig.enrol("tablet"), _second_folder(rig)
    rig.instep("space", "revoke", "yard", tablet.id, *(other if rig.is_control else rig.admin))
    rig.instep("space", "grant", "yard", tablet.id, "--role", "writer", "--reinstate", *other)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    rig.instep("space", "revoke", "yard", tablet.id, *other)
    rig.instep("cluster", "repair", rig.cluster)
    _rebuild_and_restore(rig, rig.folder / "backup")
    return bool(_roles(rig)), f"the members' roles after the restore: {_roles(rig)}"


@case(30)
def objects_expire_after_a_restore_under_a_rule_whose_second_lift_repair_has_seen(rig: Rig) -> Seen:
    """A rule is lifted. From another folder a mistaken one is set and, after a backup, lifted. Then repair runs.

    In the control, the first rule and its lift are from that other folder too."""
    rig.start()
    tablet, other = rig.device("tablet"), _second_folder(rig)
    orders = [tablet.save("order", {"n": number})["id"] for number in range(20)]
    tablet.wipe()
    for keep in ("30d", "forever"):
        _retain(rig, keep, *(other if rig.is_control else rig.admin))
    _retain(rig, "4s", *other)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    _retain(rig, "forever", *other)
    rig.instep("cluster", "repair", rig.cluster)
    _rebuild_and_restore(rig, rig.folder / "backup")
    for _ in range(8):
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        time.sleep(1)
    left = sum(map(rig.device("office").has, orders))
    return left < 20, f"{left} of 20 orders are left"


@case(30)
def a_restore_deletes_objects_that_a_rollback_and_a_lift_had_rescued(rig: Rig) -> Seen:
    """A mistaken rule expires the orders. The disks are rolled back, the rule is lifted, and the orders are edited.
    Later the cluster is lost, and restored from a backup that has all that.

    In the control, the disks are rolled back before anything has expired."""
    disks, first = _start_on_images(rig), rig.device("first")
    orders = [first.save("order", {"n": number})["id"] for number in range(20)]
    _retain(rig, "2s", *rig.admin)
    _snapshot(disks)
    if not rig.is_control:
        _expire(rig, first)
    first.wipe()
    _roll_back(rig, disks)
    _retain(rig, "forever", *rig.admin)
    rig.instep("cluster", "repair", rig.cluster)
    need(rig.is_healthy(30), "the cluster is healthy")

    tablet = rig.device("tablet")
    for order in orders:
        tablet.edit(order, {"state": "done"})
    tablet.flush()
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    _rebuild_and_restore(rig, rig.folder / "backup")
    left = sum(map(rig.device("office").has, orders))
    return left < 20, f"{left} of 20 orders are left"


@case(20)
def a_restore_makes_an_admin_of_a_tablet_that_had_been_no_member_since_before_the_upgrade(rig: Rig) -> Seen:
    """Under 0.9.0 and after a backup, a tablet is enrolled, promoted, and revoked from another folder. A restore leaves
    it out. The cluster is upgraded, backed up and restored once more.

    In the control, nothing is upgraded."""
    new, rig.program = rig.program, rig.program.with_name("instep-0.9.0")
    rig.start()
    backup = rig.folder / "backup"
    rig.instep("cluster", "backup", rig.cluster, backup)
    tablet = rig.enrol("tablet")
    rig.grant(rig.space, tablet, role="admin")
    rig.instep("space", "revoke", "yard", tablet.id, *_second_folder(rig))
    _rebuild_and_restore(rig, backup)
    need(not _roles(rig), "the tablet is no member")

    if not rig.is_control:
        switch(rig, new)
        need(rig.is_healthy(60), "the cluster is healthy")
    rig.instep("cluster", "repair", rig.cluster)
    rig.instep("cluster", "backup", rig.cluster, backup, "--full")
    _rebuild_and_restore(rig, backup)
    return bool(_roles(rig)), f"the members' roles after the restore: {_roles(rig)}"
