"""`cluster backup --follow` loses saved work, or fails with the backups and nodes of earlier releases."""

import json
import os
import time

from cases.backups import _back_up, _folder, _lacking, _open, _rebuild, _restore
from catalogue import Seen, case
from processes import Device, Json, Process
from rig import Rig
from waits import need, until, waited


def _follow(rig: Rig, *more: object) -> Process:
    follower = Process(rig.program, rig.folder / "follower")
    rig.processes.append(follower)
    follower.spawn("cluster", "backup", rig.cluster, _folder(rig), "--follow", *more)
    return follower


def _wait_for_the_backup(rig: Rig) -> None:
    began = time.monotonic()

    def has_all() -> bool:
        waited = time.monotonic() - began
        backup = json.loads(rig.attempt("cluster", "status", rig.cluster, "--json").out)["backup"] or {}
        return backup.get("lag_seconds") is not None and backup["lag_seconds"] < waited

    until(has_all, "the backup has all that is saved", 30)


def _lose_all_and_restore(rig: Rig, written: list[Json]) -> Seen:
    for process in list(rig.processes):
        process.kill()
    verified = rig.attempt("verify", _folder(rig), "--strict")
    _rebuild(rig)
    restored = _restore(rig)
    _open(rig)
    lacking = _lacking(rig, written)
    is_wrong = verified.code != 0 or restored.code != 0 or lacking > 0
    return is_wrong, f"verify gave {verified}; restore gave {restored}; {lacking} of {len(written)} objects are lacking"


def _write(tablet: Device) -> list[Json]:
    return [tablet.save("order", {"n": 1}), tablet.save("photo", os.urandom(300_000))]


def _go_on_from(rig: Rig, release: str) -> Seen:
    """The old backup has an erasure that is still to be pruned. In the control, this release has made it."""
    new = rig.program
    if not rig.is_control:
        rig.program = new.with_name(f"instep-{release}")
    rig.start()
    tablet = rig.device("tablet")
    written, erased = _write(tablet), tablet.save("order", {"n": 2})["id"]
    _back_up(rig)
    rig.instep("space", "erase", rig.space, erased, "--yes", *rig.admin)
    _back_up(rig)
    rig.program = new
    as_it_was = rig.attempt("verify", _folder(rig), "--strict")
    for process in (*rig.nodes, tablet):
        process.stop()
        process.program = new
    for node in rig.nodes:
        node.start()
    tablet.start()
    need(rig.is_healthy(60), "the cluster is upgraded")
    written += _write(tablet)
    run = rig.attempt("cluster", "backup", rig.cluster, _folder(rig), "--undo-days", 0, "--json")
    if as_it_was.code != 0 or run.code != 0 or json.loads(run.out)["changes"] != 2 or "took out 1 " not in run.error:
        return True, f"verify gave {as_it_was}; the next run gave {run}"
    _follow(rig)
    written += _write(tablet)
    _wait_for_the_backup(rig)
    return _lose_all_and_restore(rig, written)


@case(30)
def a_backup_of_0_9_0_cannot_be_carried_on(rig: Rig) -> Seen:
    return _go_on_from(rig, "0.9.0")


@case(30)
def a_backup_of_0_10_0_cannot_be_carried_on(rig: Rig) -> Seen:
    return _go_on_from(rig, "0.10.0")


@case(20)
def a_backup_of_0_10_0_cannot_be_restored_as_it_is(rig: Rig) -> Seen:
    new = rig.program
    if not rig.is_control:
        rig.program = new.with_name("instep-0.10.0")
    rig.start()
    written = _write(rig.device("tablet"))
    _back_up(rig)
    rig.program = new
    return _lose_all_and_restore(rig, written)


@case(20)
def a_backup_cannot_follow_nodes_of_0_10_0(rig: Rig) -> Seen:
    """Those nodes show no lag, so the backup itself is asked."""
    new = rig.program
    if not rig.is_control:
        rig.program = new.with_name("instep-0.10.0")
    rig.start()
    tablet = rig.device("tablet")
    rig.program = new
    follower = _follow(rig)
    until(lambda: follower.has_logged("up to date"), "the backup follows", 30)
    written = _write(tablet)

    def has_both() -> bool:
        verified = rig.attempt("verify", _folder(rig), "--strict", "--json")
        return verified.code == 0 and json.loads(verified.out)["objects"] == 2

    waited(has_both, 20)
    return _lose_all_and_restore(rig, written)


@case(30)
def verify_finds_damage_in_a_backup_that_is_being_merged_and_pruned(rig: Rig) -> Seen:
    """The first upkeep comes ten seconds after the start. In the control nothing is due to be taken out."""
    rig.start()
    tablet = rig.device("tablet")
    erased = _write(tablet)[1]["id"]
    _back_up(rig)
    rig.instep("space", "erase", rig.space, erased, "--yes", *rig.admin)
    follower = _follow(rig, "--undo-days", 7 if rig.is_control else 0)
    written, failures, deadline = [], [], time.monotonic() + 60
    while not follower.has_logged("took out") and time.monotonic() < deadline - 45 * rig.is_control:
        written += _write(tablet)
        verified = rig.attempt("verify", _folder(rig))
        failures += [verified] * (verified.code != 0)
    if failures or follower.has_logged("took out") == rig.is_control:
        return True, f"verify failed {len(failures)} times, first with {failures[:1]}; see also the follower's log"
    _wait_for_the_backup(rig)
    return _lose_all_and_restore(rig, written)
