"""Runs of `cluster expire` that fail or are interrupted, and edits of retention that devices bring back."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from cases.backups import _rebuild
from catalogue import Seen, case
from network import Link
from processes import Device, Node
from rig import Ran, Rig
from waits import need, say, shell, until, waited

# The payloads of a seal and of a cutoff, as far as their times.
SEAL = re.compile(rb"\x01\x06\x07reading[\x80-\xff]{5}[\x00-\x7f]")
CUTOFF = re.compile(rb"\x00\x02\x07reading[\x80-\xff]{5}[\x00-\x7f]\x01")


def _retain(rig: Rig, keep: str, kind: str = "reading") -> Ran:
    return rig.attempt("space", "retain", "yard", "--type", kind, "--keep", keep, "--yes", *rig.admin)


def _expire(rig: Rig) -> Ran:
    return rig.attempt("cluster", "expire", rig.cluster, "--yes")


def _having(rig: Rig, edit: re.Pattern[bytes]) -> list[Node]:
    return [it for it in rig.nodes if any(edit.search(f.read_bytes()) for f in (it.data / "store/log").iterdir())]


def _far_apart(rig: Rig) -> Link:
    nodes, link = rig.init(), Link(rtt=0.1)
    for node in nodes:
        link.carry(node, nodes)
    rig.start()
    return link


def _due_reading(rig: Rig, tablet: Device, keep: int) -> str:
    need(_retain(rig, f"{keep}s").code == 0, "the rule is set")
    tablet.sync()
    reading: str = tablet.save("reading", {"n": 0})["id"]
    need(_expire(rig).code == 0, "the period is seen")
    time.sleep(1.25 * keep + 1)
    return reading


def _interrupt_after_the_seal(rig: Rig) -> None:
    with subprocess.Popen([rig.program, "cluster", "expire", rig.cluster, "--yes"]) as expire:
        until(lambda: _having(rig, SEAL), "an owner logs the seal", 30, 0.002)
        expire.kill()
    time.sleep(1)
    need(len(_having(rig, SEAL)) == 3 and not _having(rig, CUTOFF), "the seal is saved, and no cutoff")


def _is_edit_saved(tablet: Device, reading: str, seconds: int = 5) -> bool:
    path = f"{tablet.base}/objects/{reading}/changes?wait=saved&timeout_ms={seconds * 1000}"
    return bool(tablet.call("POST", path, {"n": time.time()})[1].get("saved"))


def _edit_the_reading(rig: Rig) -> None:
    editor = rig.device("editor")
    reading = editor.ok("GET", f"{editor.base}/objects?type=reading")["objects"][0]["id"]
    need(_is_edit_saved(editor, reading), "the edit is saved")
    editor.wipe()


def _rebuild_and_restore(rig: Rig, *more: str) -> bool:
    """Returns whether it was done. Only `--until` may be refused."""
    addresses = [node.address for node in rig.nodes]
    for node in rig.nodes:
        node.wipe()
    rig.instep("cluster", "rebuild", rig.cluster, *addresses, "--yes")
    for _ in addresses:
        rig.new_node().start()
    rig.ready()
    restored = rig.attempt("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes", *more)
    if restored.code != 0 and "all was restored but 1 rival put" not in restored.error:
        need("--until" in more and "--separate" in restored.error, f"the restore succeeds: {restored}")
        return False
    rig.instep("cluster", "status", rig.cluster)
    rig.instep("cluster", "open", rig.cluster)
    return True


def _set_a_clock_back(rig: Rig) -> None:
    """faketime names its semaphores for process ids, which repeat from case to case. So they get a mount."""
    shell("mount", "-t", "tmpfs", "shm", "/dev/shm")
    if not rig.is_control:
        rig.nodes[0].prefix = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "-5m"]
    rig.nodes[0].restart()
    rig.ready()


@case(30)
def expire_succeeds_without_a_word_although_types_have_failed(rig: Rig) -> Seen:
    """One node's clock is five minutes behind, but not in the control."""
    rig.start()
    tablet, kinds = rig.device("tablet"), [f"log{number}" for number in range(16)]
    for kind in kinds:
        need(_retain(rig, "4s", kind).code == 0, "the rule is set")
    tablet.sync()
    objects = [tablet.save(kind, {"n": 0})["id"] for kind in kinds]
    need(_expire(rig).code == 0, "the periods are seen")
    _set_a_clock_back(rig)
    time.sleep(6)
    ran = _expire(rig)
    tablet.sync()
    left = list(filter(tablet.has, objects))
    sealed = sum(not _is_edit_saved(tablet, it, 1) for it in left)
    return bool(left) and ran.code == 0, f"{len(left)} of 16 due types are left, {sealed} of them sealed, after {ran}"


@case(30)
def one_slow_clock_has_lifts_refused(rig: Rig) -> Seen:
    """One node's clock is five minutes behind, but not in the control."""
    rig.start()
    kinds = [f"log{number}" for number in range(16)]
    for kind in kinds:
        need(_retain(rig, "30d", kind).code == 0, "the rule is set")
    _set_a_clock_back(rig)
    failed = [ran for kind in kinds if (ran := _retain(rig, "forever", kind)).code != 0]
    return bool(failed), f"{len(failed)} of 16 lifts fail: {failed[:1]}"


@case(50)
def seal_without_a_cutoff_costs_later_work_after_a_restore(rig: Rig) -> Seen:
    """After a backup, `cluster expire` is interrupted and the rule is lifted. A crew is then enrolled and saves orders.
    The cluster is restored, with its whole journal. In the control that run has not begun."""
    link = _far_apart(rig)
    office = rig.device("office")
    _due_reading(rig, office, 4)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    if not rig.is_control:
        _interrupt_after_the_seal(rig)
    link.rtt = 0
    need(_retain(rig, "forever").code == 0, "the rule is lifted")
    crew = rig.device("crew")
    orders = [crew.save("order", {"n": number})["id"] for number in range(10)]
    for device in (office, crew):
        device.sync()
        device.stop()
    _rebuild_and_restore(rig)
    for device in (office, crew):
        device.start()
        say(device.name, "syncs:", device.syncs(20), device.status())
    newcomer = rig.device("newcomer")
    waited(lambda: all(map(newcomer.has, orders)), 10)
    left = [sum(map(it.has, orders)) for it in (newcomer, office, crew)]
    is_member = crew.id in rig.instep("space", "members", "yard", *rig.admin)
    seen = f"a new device, the office and the crew have {left} of 10 saved orders; the crew is a member: {is_member}"
    return left[0] < 10, f"{seen}; healthy: {rig.is_healthy(5)}"


@case(50)
def tablet_brings_back_the_mistaken_rule_that_a_restore_has_undone(rig: Rig) -> Seen:
    """A rule is set by mistake, expires all readings, and is undone by a rebuild and `--until`. The timer goes on.

    One tablet has heard of the rule. In the control it is switched off before."""
    rig.start()
    tablet, office = rig.device("tablet", ["order"]), rig.device("office")
    readings = [office.save("reading", {"n": number})["id"] for number in range(10)]
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    time.sleep(1.1)
    before = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
    time.sleep(1.1)
    if rig.is_control:
        tablet.stop()
    need(_retain(rig, "2s").code == 0, "the rule is set")
    until(lambda: _expire(rig) and not office.has(readings[0]), "the readings expire", 40, 0.3)
    office.wipe()
    if not rig.is_control:
        tablet.sync()
        tablet.stop()
    if not _rebuild_and_restore(rig, "--until", before):
        return False, "a restore to a time is refused in the cluster that the tablet calls"
    newcomer = rig.device("newcomer")
    need(all(map(newcomer.has, readings)), "the readings are back")
    need(not json.loads(rig.instep("space", "retain", "yard", "--json", *rig.admin)), "no rule is in force")
    lift = _retain(rig, "forever")
    readings += [newcomer.save("reading", {"n": number})["id"] for number in range(10)]
    tablet.start()
    tablet.syncs(20)
    waited(lambda: _expire(rig) and not newcomer.has(readings[0]), 10, 0.3)
    newcomer.syncs(5)
    left = sum(map(newcomer.has, readings))
    return left < 20, f"{left} of 10 restored and 10 new readings are left; a lift after the restore said: {lift}"


@case(60)
def shorter_keep_ends_the_seal_of_a_cutoff_that_an_absent_owner_holds(rig: Rig) -> Seen:
    """An owner crashes with a cutoff that it alone has logged. `keep` is then shortened, but not in the control."""
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    reading = _due_reading(rig, tablet, 24)
    with subprocess.Popen([rig.program, "cluster", "expire", rig.cluster, "--yes"]) as expire:
        until(lambda: _having(rig, CUTOFF), "an owner logs the cutoff", 30, 0.002)
        crashed = _having(rig, CUTOFF)[0]
        expire.kill()
        crashed.send(signal.SIGKILL)
        link.cut()
    time.sleep(1)
    need(_having(rig, CUTOFF) == [crashed], "only the crashed owner has the cutoff")
    crashed.kill()
    is_confirmed = rig.is_control or _retain(rig, "23s").code == 0
    is_saved = _is_edit_saved(tablet, reading)
    crashed.start()
    took = waited(lambda: not tablet.has(reading), 20)
    seen = f"the edit was saved: {is_saved}; the object went {took:.1f} s later; refused: {tablet.status()['refused']}"
    return is_confirmed and is_saved and not tablet.has(reading), seen


@case(40)
def returning_cutoff_deletes_an_object_just_after_its_edit_was_saved(rig: Rig) -> Seen:
    """An expiry falls between the disaster and the last copy of the cluster's folder. After the restore its object is
    edited. In the control the tablet is switched off before it hears of that expiry."""
    rig.start()
    tablet, copy = rig.device("tablet"), rig.folder / "copy"
    reading = _due_reading(rig, tablet, 16)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, copy)
    if rig.is_control:
        tablet.stop()
    need("expired 1" in _expire(rig).out, "the reading expires")
    if not rig.is_control:
        tablet.sync()
        tablet.stop()
    shutil.rmtree(rig.cluster)
    copy.rename(rig.cluster)
    _rebuild_and_restore(rig)
    office = rig.device("office")
    need(_is_edit_saved(office, reading), "the edit is saved")
    tablet.start()
    tablet.syncs(10)
    office.sync()
    return not office.has(reading), f"after the tablet's return the edited object is there: {office.has(reading)}"


@case(60)
def work_under_grants_behind_a_lost_cutoff_does_not_come_back(rig: Rig) -> Seen:
    """After the last copy of the cluster's folder come an expiry, and two crews that save orders. One is then revoked.
    The operator opens the restored cluster whenever it is closed. In the control nothing has expired."""
    rig.start()
    office, copy = rig.device("office"), rig.folder / "copy"
    _due_reading(rig, office, 4)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, copy)
    need(rig.is_control or "expired 1" in _expire(rig).out, "the reading expires")
    crew, former = rig.device("crew"), rig.device("former")
    orders = [device.save("order", {"n": number})["id"] for device in (crew, former) for number in range(5)]
    rig.instep("space", "revoke", "yard", former.id, *rig.admin)
    former.stop()
    for device in (office, crew):
        device.sync()
        device.stop()
    shutil.rmtree(rig.cluster)
    copy.rename(rig.cluster)
    _rebuild_and_restore(rig)
    _edit_the_reading(rig)
    for node in rig.nodes[-3:]:
        node.restart()
    rig.ready()
    for device in (office, crew):
        device.start()

    def open_and_sync() -> bool:
        rig.attempt("cluster", "status", rig.cluster)
        say(rig.attempt("cluster", "open", rig.cluster))
        return office.syncs(3) and crew.syncs(3)

    waited(open_and_sync, 60)
    newcomer = rig.device("newcomer")
    waited(lambda: all(map(newcomer.has, orders)), 20)
    left, members = sum(map(newcomer.has, orders)), rig.instep("space", "members", "yard", *rig.admin)
    are_members = [device.id in members for device in (crew, former)]
    return left < 10 or are_members != [True, False], f"{left} of 10 orders are back; members: {are_members}"


@case(20)
def repeated_lift_bars_names_although_nothing_was_ever_due(rig: Rig) -> Seen:
    """A mistaken rule is lifted at once. The lift is repeated once its `keep` has passed, but not in the control."""
    rig.start()
    tablet = rig.device("tablet")
    need(_retain(rig, "6s").code == 0 and _retain(rig, "forever").code == 0, "the rule is set and lifted")
    time.sleep(7)
    need(rig.is_control or _retain(rig, "forever").code == 0, "the lift is repeated")
    tablet.sync()
    status, reply = tablet.call("PUT", f"{tablet.base}/named/reading/A?wait=saved", {"n": 1})
    return status >= 300, f"a put gives {status} {reply}"


@case(20)
def key_with_a_time_makes_a_second_object_after_a_repeated_lift(rig: Rig) -> Seen:
    """The device's folder is restored from a copy that has heard of the lift. The control does not repeat the lift."""
    rig.start()
    tablet = rig.device("tablet")
    need(_retain(rig, "1s").code == 0, "the rule is set")
    time.sleep(2)
    need(_retain(rig, "forever").code == 0, "the rule is lifted")
    tablet.sync()
    tablet.stop()
    shutil.copytree(tablet.data, rig.folder / "copy")
    tablet.start()
    need(rig.is_control or _retain(rig, "forever").code == 0, "the lift is repeated")
    tablet.sync()
    key = f"key=form-17@{int(time.time() * 1000)}"
    tablet.create("reading", {"n": 1}, key)
    tablet.sync()
    tablet.wipe()
    shutil.copytree(rig.folder / "copy", tablet.data)
    rig.offline(tablet)
    tablet.start()
    tablet.create("reading", {"n": 1}, key)
    rig.online(tablet)
    tablet.wake()
    tablet.sync()
    return tablet.held("reading") > 1, f"one key has made {tablet.held('reading')} objects"


@case(80)
def tablet_sends_its_sealed_edits_again_and_again(rig: Rig) -> Seen:
    """A tablet edits 100 old objects after an interrupted `cluster expire`. In the control that run has not begun."""
    link = _far_apart(rig)
    tablet = rig.device("tablet")
    readings = [it["id"] for it in tablet.fill("reading", 100, 20)]
    tablet.sync()
    _due_reading(rig, tablet, 4)
    if not rig.is_control:
        _interrupt_after_the_seal(rig)
    link.rtt = 0
    for reading in readings:
        tablet.edit(reading, os.urandom(4000))
    time.sleep(30)
    before = tablet.status()["bytes_sent"]
    time.sleep(30)
    status = tablet.status()
    sent = status["bytes_sent"] - before
    seen = f"for 400 kB of edits, {sent // 1000} kB are sent in the second 30 s; the tablet says {status['problem']!r}"
    return sent > 1_000_000, f"{seen}; the cluster is healthy: {rig.is_healthy(5)}"


def _add_a_folder_with_a_lost_cutoff(rig: Rig, prepare: Callable[[], list[Path]]) -> Seen:
    """`prepare` runs first, and gives further sources. If the restore is refused, those go alone."""
    nodes = rig.start()
    office, copy, found = rig.device("office"), rig.folder / "copy", rig.folder / "found"
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, copy)
    _due_reading(rig, office, 12)
    need(rig.is_control or "expired 1" in _expire(rig).out, "the reading expires")
    office.sync()
    until(lambda: nodes[0].digest(rig.space) == office.status()["digest"], "the node has all")
    office.wipe()
    nodes[0].stop()
    shutil.copytree(nodes[0].data, found)
    shutil.rmtree(rig.cluster)
    copy.rename(rig.cluster)
    _rebuild_and_restore(rig)
    tablet = rig.device("tablet")
    readings = [tablet.save("reading", {"n": number})["id"] for number in range(20)]
    others = prepare()
    added = rig.attempt("cluster", "restore", rig.cluster, *others, found, "--yes")
    if others and added.code != 0:
        rig.instep("cluster", "restore", rig.cluster, *others, "--yes")
    rig.instep("cluster", "status", rig.cluster)
    rig.attempt("cluster", "open", rig.cluster)
    tablet.wake()
    tablet.sync()
    left = sum(map(tablet.has, readings))
    return left < 20, f"{left} of 20 readings are left, which are younger than `keep`, after {added}"


@case(30)
def restoring_a_folder_that_turns_up_deletes_all_that_was_saved_since(rig: Rig) -> Seen:
    """A first rule and an expiry are younger than the backup and the copy of the cluster's folder. After the restore
    readings are saved, and then an old node's folder is added. In the control nothing had expired."""
    return _add_a_folder_with_a_lost_cutoff(rig, list)


@case(40)
def restoring_a_folder_into_a_space_that_has_closed_again_deletes_all_that_was_saved_since(rig: Rig) -> Seen:
    """Likewise, but another restore has just closed the space."""

    def close() -> list[Path]:
        rig.instep("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes")
        return []

    return _add_a_folder_with_a_lost_cutoff(rig, close)


@case(40)
def restoring_a_folder_beside_a_later_backup_deletes_all_that_was_saved_since(rig: Rig) -> Seen:
    """Likewise, but the readings are backed up, and the cluster is lost once more."""

    def lose() -> list[Path]:
        rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
        _rebuild(rig)
        return [rig.folder / "backup"]

    return _add_a_folder_with_a_lost_cutoff(rig, lose)
