"""`cluster repair` compares the open spaces with the journal, and still a right or a rule comes back."""

import json
import shutil
import time

from cases.backups import _back_up, _open, _rebuild, _restore, _role, _time_between_commands
from cases.review import _crash_in, _far_apart
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import NEVER, need, waited


def _repair(rig: Rig) -> int | None:
    return rig.attempt("cluster", "repair", rig.cluster).code


def _second_folder(rig: Rig) -> list[object]:
    """The options for a command in a copy of the cluster's folder."""
    copy = shutil.copytree(rig.cluster, rig.folder / "laptop")
    return ["--cluster", copy / "cluster.toml", "--admin", copy / "admin.key"]


@case(40)
def repair_overwrites_a_demotion_that_rolled_back_disks_have_lost(rig: Rig) -> Seen:
    """A reader is made an admin after the snapshots, and a writer while it is off. It brings the first of those back.

    In the control, no repair runs between the rollback and the tablet's return."""
    disks, tablet = _start_on_images(rig), rig.device("tablet", role="reader")
    _snapshot(disks)
    rig.grant(rig.space, tablet, role="admin")
    tablet.sync()
    tablet.stop()
    rig.grant(rig.space, tablet, role="writer")
    _roll_back(rig, disks)
    codes = [] if rig.is_control else [_repair(rig)]
    tablet.start()
    tablet.syncs(30)
    waited(lambda: _role(rig, tablet) != "reader", 10, 0.5)
    codes += [_repair(rig), _repair(rig)]
    role = _role(rig, tablet)
    return role == "admin", f"its role is {role}; the repairs exit {codes}; healthy: {rig.is_healthy(10)}"


@case(40)
def a_restore_expires_objects_whose_rule_was_lifted_from_another_folder(rig: Rig) -> Seen:
    """The timers' folder has run `repair` since. In the control the rule is lifted in that folder."""
    rig.start()
    retain = ["space", "retain", "yard", "--type", "reading", "--yes", "--keep"]
    rig.instep(*retain, "4s", "--even-if-edited", *rig.admin)
    tablet = rig.device("tablet")
    readings = [tablet.save("reading", {"n": number})["id"] for number in range(10)]
    tablet.wipe()
    _back_up(rig)
    rig.instep(*retain, "forever", *(rig.admin if rig.is_control else _second_folder(rig)))
    need(_repair(rig) == 0, "the repair succeeds")
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    for _ in range(3):
        time.sleep(3)
        rig.instep("cluster", "expire", rig.cluster, "--yes")
    left = sum(map(rig.device("office").has, readings))
    return left < len(readings), f"{left} of {len(readings)} readings are left"


@case(30)
def a_restore_brings_back_a_space_that_was_deleted_from_another_folder(rig: Rig) -> Seen:
    """The timers' folder has run `repair` since. In the control the space is deleted in that folder."""
    rig.start()
    rig.new_space("depot")
    _back_up(rig)
    rig.instep("space", "delete", "yard", "--yes", *(rig.admin if rig.is_control else _second_folder(rig)))
    need(_repair(rig) == 0, "the repair succeeds")
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    members = rig.attempt("space", "members", "yard", *rig.admin)
    return members.code == 0, f"`space members` exits {members.code}"


@case(30)
def an_old_list_lets_a_stolen_tablet_into_a_space_made_after_cluster_revoke(rig: Rig) -> Seen:
    """The new space's own admin grants the list. In the control the space is made before the revocation."""
    rig.start()
    stolen, boss = rig.enrol("stolen"), rig.enrol("boss")
    if rig.is_control:
        rig.new_space("depot")
    rig.instep("cluster", "revoke", rig.cluster, stolen.id)
    depot = rig.new_space("depot")
    rig.grant(depot, boss, role="admin")
    key = ["--cluster", rig.map, "--admin", boss.data / "device.key"]
    granted = rig.attempt("space", "grant", depot, stolen.id, "--role", "writer", *key)
    need(granted.code == 0 or "revoked" in granted.error, f"the grant is understood: {granted}")
    code = _repair(rig)
    members = json.loads(rig.instep("space", "members", depot, "--json", *rig.admin))["members"]
    is_in = any(member["device"] == stolen.id for member in members)
    return is_in and code == 0, f"it is a member: {is_in}; repair exits {code}; healthy: {rig.is_healthy(10)}"


@case(30)
def a_list_with_a_former_admin_cannot_be_granted_while_one_node_is_down(rig: Rig) -> Seen:
    """That admin was demoted with all owners up. In the control it has never been one."""
    nodes = rig.start()
    old, new = rig.enrol("old", role="writer" if rig.is_control else "admin"), rig.enrol("new", role=None)
    rig.grant(rig.space, old)
    nodes[0].kill()
    granted = rig.attempt("space", "grant", "yard", old.id, new.id, "--role", "writer", *rig.admin)
    return granted.code != 0, f"the grant exits {granted.code}: {granted.error[:120]}"


@case(30)
def a_restore_to_a_time_after_a_space_admins_erasure_undoes_it(rig: Rig) -> Seen:
    """`repair` copies the erasure after that time, or in the control before it."""
    rig.start()
    tablet, boss = rig.device("tablet"), rig.enrol("boss", role="admin")
    customer = tablet.save("customer", {"name": "Erika Mustermann"})["id"]
    tablet.wipe()
    _back_up(rig)
    rig.instep("space", "erase", "yard", customer, "--yes", "--cluster", rig.map, "--admin", boss.data / "device.key")
    need(not rig.is_control or _repair(rig) == 0, "the repair succeeds")
    moment = _time_between_commands()
    need(_repair(rig) == 0, "the repair succeeds")
    _back_up(rig)
    _rebuild(rig, "--separate")
    need(_restore(rig, "--until", moment).code == 0, "the restore succeeds")
    _open(rig)
    is_back = rig.device("office").has(customer)
    return is_back, f"the erased object is back: {is_back}; repair exits {_repair(rig)}"


@case(60)
def no_alert_fires_for_a_space_that_an_interrupted_deletion_keeps_from_saving(rig: Rig) -> Seen:
    """The one owner that has the deletion stays down. In the control there is no deletion."""
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    _crash_in(rig, link, "space", "delete", "yard", "--yes", *rig.admin)
    is_saved = tablet.time_to_save("order", {"n": 1}, 35) < NEVER
    counted = sum(node.metric("spaces_unavailable") for node in rig.running())
    return not is_saved and not counted, f"a write is saved: {is_saved}; spaces_unavailable is {counted:.0f}"
