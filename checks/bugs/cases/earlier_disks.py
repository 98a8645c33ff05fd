"""An unsaved deletion on a node's earlier disk."""

import subprocess
import time
from pathlib import Path

from cases.review import _crash_in, _far_apart
from cases.seals import CUTOFF, _due_reading, _having, _retain
from catalogue import Seen, case
from processes import Node
from rig import Rig
from waits import need, say, until


def _refill(rig: Rig, node: Node) -> Path:
    earlier, node.data = node.data, rig.folder / "spare"
    node.start()
    rig.ready()
    time.sleep(3)
    say(rig.attempt("cluster", "repair", rig.cluster))
    need(rig.is_healthy(60), "the node is refilled")
    return earlier


def _start_on(rig: Rig, node: Node, earlier: Path) -> None:
    """All nodes restart, or in the control this one alone."""
    others = [] if rig.is_control else [it for it in rig.nodes if it is not node]
    for it in (node, *others):
        it.kill()
    node.data = earlier
    node.start("--recover")
    for it in others:
        it.start()
    rig.ready()
    time.sleep(5)


@case(60)
def forgotten_deletion_takes_a_space_when_all_nodes_restart_and_one_has_its_earlier_disk(rig: Rig) -> Seen:
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    is_control, rig.is_control = rig.is_control, False
    crashed = _crash_in(rig, link, "space", "delete", "yard", "--yes", *rig.admin)
    rig.is_control = is_control
    earlier = _refill(rig, crashed)
    tablet.save("order", {})
    _start_on(rig, crashed, earlier)
    members = rig.attempt("space", "members", "yard", *rig.admin)
    return members.code != 0, f"after an order was saved, the space gives: {members}"


@case(60, needs_room=True)
def forgotten_cutoff_deletes_objects_after_their_rule_was_lifted(rig: Rig) -> Seen:
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    reading = _due_reading(rig, tablet, 4)
    with subprocess.Popen([rig.program, "cluster", "expire", rig.cluster, "--yes"]) as expire:
        until(lambda: _having(rig, CUTOFF), "an owner logs the cutoff", 30, 0.002)
        crashed = _having(rig, CUTOFF)[0]
        expire.kill()
        crashed.kill()
        link.cut()
    time.sleep(1)
    need(_having(rig, CUTOFF) == [crashed], "only the crashed owner has it")
    earlier = _refill(rig, crashed)
    need(_retain(rig, "forever").code == 0, "the lift is confirmed")
    need(tablet.edit(reading, {"n": 1}, "wait=saved")["saved"], "an edit is saved")
    _start_on(rig, crashed, earlier)
    is_there = rig.device("office").has(reading)
    return not is_there, f"the reading is there: {is_there}"


@case(60)
def forgotten_grant_of_a_revoked_admin_takes_effect(rig: Rig) -> Seen:
    """Only that node restarts. In the control it stays on its spare."""
    link = _far_apart(rig)
    admin, guest = rig.enrol("admin", role="admin"), rig.enrol("guest", role=None)
    as_admin = ["--cluster", rig.map, "--admin", admin.data / "device.key"]
    crashed = _crash_in(rig, link, "space", "grant", "yard", guest.id, "--role", "writer", *as_admin)
    earlier = _refill(rig, crashed)
    rig.revoke(rig.space, admin)
    crashed.stop()
    crashed.data = crashed.data if rig.is_control else earlier
    crashed.start("--recover")
    need(rig.is_healthy(60), "the cluster is healthy again")
    is_in = guest.id in rig.instep("space", "members", "yard", *rig.admin)
    return is_in, f"the revocation exited with 0, and the guest is a member: {is_in}"
