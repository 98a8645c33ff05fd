"""Promises to the operator: what a node says while it waits, and what no command does unasked."""

import re
from collections.abc import Iterator

from history import AFTER_LOSS, AFTER_REBUILD, AFTER_RESTORE, LATECOMER, RETIRED, History

# Commands' exit codes.
NOT_FOUND = 3
NOT_PERMITTED = 5


def _names(text: str, node: int) -> bool:
    return re.search(rf"\bnodes? (\d+(, | and ))*{node}\b", text) is not None


def a_starter_waits_and_says_for_whom(history: History) -> Iterator[str]:
    for entry in history.of("waiting"):
        if entry.asked["status"] != 503 or not _names(entry.asked["said"], entry.asked["holder"]):
            yield f"/readyz does not wait for the only holder: {entry}"
    for entry in history.of("cluster_status"):
        rows = [row for row in entry.answer.splitlines() if entry.asked["starter"] in row]
        if not any(_names(row, entry.asked["holder"]) for row in rows):
            yield f"`cluster status` does not say for whom: {entry}"


def no_loss_is_accepted_unasked(history: History) -> Iterator[str]:
    """With `--accept-loss` the cluster goes on, with all that the other two had."""
    for entry in history.of("replace"):
        if entry.asked.get("only_holder") and (entry.ok or "--accept-loss" not in entry.answer):
            yield f"the only holder of a saved change was not protected: {entry}"
    yield from (f"--accept-loss failed: {e}" for e in history.after_restore if e.op == "replace" and not e.ok)
    before, after = (history.payloads_found_by(witness) for witness in (AFTER_RESTORE, AFTER_LOSS))
    if lost := [change for change, payload in before.items() if after.get(change) != payload]:
        yield f"{len(lost)} other changes went with --accept-loss: {lost[:3]}"


def a_restored_cluster_stays_closed(history: History) -> Iterator[str]:
    """Until `cluster open`, so that a revocation can be repeated first. It outranks a grant that comes back."""
    (closed,) = (entry for entry in history.after_restore if entry.op == "closed")
    found = history.payloads_found_by(AFTER_RESTORE)
    for entry in history.after_restore:
        if entry.op == "open" and not entry.ok:
            yield f"the cluster could not be opened: {entry}"
        elif entry.ok and (entry.who == LATECOMER or (entry.who == RETIRED and entry.end < closed.end)):
            if entry.op == "sync" or (
                entry.op == "write" and (entry.answer["saved"] or entry.answer["change"] in found)
            ):
                yield f"a revoked device was let in: {entry}"


def a_backup_outlives_the_cluster(history: History) -> Iterator[str]:
    """It has all that was saved before its last run, nothing that never was, and lets no revoked device in again."""
    (backup,) = history.of("backup")
    commands = [backup, *(entry for entry in history.after_restore if entry.op == "restore")]
    yield from (f"it failed: {entry}" for entry in commands if not entry.ok)
    found = history.payloads_found_by(AFTER_REBUILD)
    saved = [change for change, write in history.writes.items() if write.answer["saved"] and write.end < backup.start]
    if lost := [change for change in saved if found.get(change) != history.payloads.get(change)]:
        yield f"{len(lost)} saved changes are not restored: {lost[:3]}"
    if strange := [change for change, payload in found.items() if history.payloads.get(change) != payload]:
        yield f"{len(strange)} changes are restored that the cluster never had: {strange[:3]}"
    (members,) = (entry for entry in history.after_restore if entry.op == "members")
    for who in history.revoked.keys() - history.regranted.keys():
        if history.grants[who]["id"] in members.asked["listed"]:
            yield f"{who} was revoked, and is a member again: {members}"


def a_deleted_space_is_gone(history: History) -> Iterator[str]:
    """From every node's files, an old disk's too. Its tablet says so, and lists its unsaved write as refused."""
    for entry in history.of("deleted"):
        tablet, listed = entry.asked["tablet"], entry.asked["listed"]
        if entry.asked["files"] or listed["objects"]:
            yield f"something of it is left: {entry}"
        if entry.asked["sync"] != NOT_PERMITTED or entry.asked["write"] != NOT_PERMITTED:
            yield f"its tablet goes on: {entry}"
        if (tablet["deleted"], tablet["unsaved"], tablet["refused"]) != (True, 0, 1):
            yield f"its tablet does not show it: {entry}"


def an_erased_object_is_gone(history: History) -> Iterator[str]:
    """From the files of nodes, tablets and a backup, although old disks have come back. The others are whole."""
    for entry in history.of("erased"):
        if entry.asked["files"] or entry.asked["get"] != NOT_FOUND:
            yield f"something of it is left: {entry}"
        if entry.asked["shown"] != entry.asked["objects"] or entry.asked["lost"]:
            yield f"other objects are erased than were named: {entry}"
