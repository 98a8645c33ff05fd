"""Shows that each promise's check can fail, by making one entry of a sound record tell of a fault."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import pairwise
from typing import Any

import operating
import outcomes
import views
from history import AFTER_LOSS, AFTER_REBUILD, AUDITOR, LATECOMER, RETIRED, History
from record import OK, Entry
from verdict import PROMISES, Promise, spaces

Lie = tuple[Promise, str, Entry, Entry]


def _answering(entry: Entry, **fields: Any) -> Entry:
    return replace(entry, answer=entry.answer | fields)


def _asking(entry: Entry, **fields: Any) -> Entry:
    return replace(entry, asked=entry.asked | fields)


def _lies(history: History) -> Iterator[Lie]:
    """Each is a promise, what goes wrong, the true entry and the false one."""

    def last(op: str, who: str | None = None, fits: Callable[[Entry], object] = lambda entry: entry.ok) -> Entry:
        return next(entry for entry in reversed(history.of(op, who)) if fits(entry))

    saved = last("write", "office", lambda e: e.ok and e.answer["saved"] and "object" not in e.asked)
    tree = last("history", AUDITOR, lambda e: e.asked["object"] == saved.answer["id"])
    yield outcomes.saved_means_safe, "a saved object is lost", tree, replace(tree, answer=[])
    payload = last("payload", AUDITOR, lambda e: e.asked["change"] == saved.answer["change"])
    yield outcomes.saved_means_safe, "its bytes change", payload, replace(payload, answer="0" * 64)
    yield outcomes.no_write_is_dropped, "a write vanishes", saved, _answering(saved, change="0" * 64, saved=False)
    yield outcomes.nothing_is_invented, "a failed write is kept", saved, replace(saved, status=400)
    yield views.forbidden_writes_are_refused, "a reader writes", saved, replace(saved, who="display")
    yield views.forbidden_writes_are_refused, "a valid write is refused", saved, replace(saved, status=403)
    revoke = last("revoke", RETIRED)
    yield outcomes.revocation_holds, "a revoked device writes", revoke, replace(revoke, who="office", end=0)
    yield outcomes.revocation_holds, "a revoked device reads", revoke, replace(revoke, who="display", end=0)
    outage = history.of("no_quorum")[0]
    alone = last("write", "prober", lambda e: outage.start < e.start < outage.end)
    yield outcomes.nothing_is_saved_by_one_node, "one node says saved", alone, _answering(alone, saved=True)
    around = replace(outage, op="one_disk", start=saved.start - 1e-6, end=saved.end + 1e-6)
    yield outcomes.nothing_is_saved_by_one_node, "one disk is enough", outage, around
    gone = replace(around, who=saved.who, op="no_folder")
    yield outcomes.errors_are_the_documented_ones, "a write needs no folder", outage, gone
    upload = replace(outage, op="traffic", asked={"bytes": 32 << 20})
    yield outcomes.waiting_costs_little, "it is all sent", outage, upload
    probe = replace(outage, who="prober", op="must_save")
    yield outcomes.saving_goes_on_without_one_node, "saving stops", outage, probe

    read = last("read", AUDITOR, lambda e: e.answer["value"])
    yield outcomes.values_are_the_merged_patches, "a value is wrong", read, _answering(read, value={})
    yield views.no_tree_is_partial, "present too early", read, _answering(read, held_heads=[read.answer["id"]])
    uncovered = _answering(read, state="pending", heads=[read.answer["id"]])
    yield views.no_tree_is_partial, "heads do not cover what is held", read, uncovered
    yield views.states_follow_the_selection, "selected but skipped", read, _answering(read, state="skipped")
    yield views.sync_is_a_barrier, "sync leaves content behind", read, _answering(read, held_heads=[])
    held = last("history", "office")
    yield views.no_tree_is_partial, "a history has a gap", held, replace(held, answer=held.answer[1:])
    first = history.of("payload", AUDITOR)[0]
    yield views.no_tree_is_partial, "a payload is missing", first, replace(first, status=409)

    listing = last("list", "office")
    others = [item for item in listing.answer if item["id"] != saved.answer["id"]]
    stale = replace(listing, answer=[item | {"heads": [item["id"]]} for item in listing.answer])
    for promise in (outcomes.replicas_converge, views.heads_never_go_backwards, views.own_writes_are_always_shown):
        yield promise, "an object goes missing", listing, replace(listing, answer=others)
        yield promise, "heads are old", listing, stale
    audit = last("list", AUDITOR)
    yield views.sync_is_a_barrier, "sync leaves an object out", audit, replace(audit, answer=others)
    converge = last("converge")
    yield outcomes.replicas_converge, "it takes 61 s", converge, replace(converge, start=converge.end - 61)
    bad = last("bad", fits=lambda e: e.status)
    yield outcomes.errors_are_the_documented_ones, "bad input is taken", bad, replace(bad, status=OK)
    event = last("event", "prober", fits=lambda e: e.answer["event"] == "saved")
    yield outcomes.events_tell_of_everything, "an event is lost", event, _answering(event, event="progress")
    back = next(entry for entry in history.after_restore if entry.op == "payload" and entry.asked == payload.asked)
    yield outcomes.held_content_outlives_a_restore, "it stays lost", back, replace(back, op="status")
    batched = last("write", "office", lambda e: e.ok and "batch" in e.asked)
    part = last("payload", AUDITOR, lambda e: e.asked["change"] == batched.answer["change"])
    yield outcomes.batches_are_whole, "a part of a batch is lost", part, replace(part, status=404)
    refused = last("refused", fits=lambda e: e.ok and e.who in history.regranted and e.answer)
    yield (
        outcomes.refused_work_can_be_retried,
        "the order is wrong",
        refused,
        replace(refused, answer=refused.answer[::-1]),
    )
    emptied, final = last("refused", refused.who), [change | {"in_doubt": False} for change in refused.answer]
    yield outcomes.no_write_is_dropped, "a final refusal is saved", emptied, replace(emptied, answer=final)
    doubted = [change | {"in_doubt": True} for change in refused.answer]
    yield outcomes.no_write_is_dropped, "a saved change stays listed", emptied, replace(emptied, answer=doubted)
    seen = next(
        before
        for before, entry in pairwise(entry for entry, _ in views.calls(history, "office"))
        if (before.op, entry.op) == ("read", "write") and before.start > history.upgraded and before.ok and entry.ok
        if entry.asked["payload"] and entry.answer["id"] == before.answer["id"]
    )
    yield views.an_edit_follows_what_was_held, "a deleted object is edited", seen, _answering(seen, deleted=True)
    waiting, status = last("waiting"), last("cluster_status")
    yield operating.a_starter_waits_and_says_for_whom, "it is ready", waiting, _asking(waiting, status=OK)
    yield operating.a_starter_waits_and_says_for_whom, "it blames another", status, _asking(status, holder=99)
    retire = last("replace", fits=lambda e: e.asked.get("only_holder"))
    yield operating.no_loss_is_accepted_unasked, "the only holder is retired", retire, replace(retire, status=OK)
    left = next(entry for entry in history.after_restore if (entry.who, entry.op) == (AFTER_LOSS, "payload"))
    yield operating.no_loss_is_accepted_unasked, "more is lost", left, replace(left, op="status")
    knock = next(entry for entry in history.after_restore if (entry.who, entry.op) == (RETIRED, "sync"))
    yield operating.a_restored_cluster_stays_closed, "a device is let in", knock, replace(knock, status=OK)
    late = next(entry for entry in history.after_restore if (entry.who, entry.op) == (LATECOMER, "sync"))
    yield operating.a_restored_cluster_stays_closed, "a lost grant comes back", late, replace(late, status=OK)
    rebuilt = next(e for e in history.after_restore if e.who == AFTER_REBUILD and e.asked == payload.asked)
    yield operating.a_backup_outlives_the_cluster, "it lacks a change", rebuilt, replace(rebuilt, op="status")
    members = next(entry for entry in history.after_restore if entry.op == "members")
    unrevoked = _asking(members, listed=history.grants[RETIRED]["id"])
    yield operating.a_backup_outlives_the_cluster, "it undoes a revocation", members, unrevoked
    deleted = last("deleted")
    yield operating.a_deleted_space_is_gone, "a file keeps it", deleted, _asking(deleted, files=["log"])
    yield operating.a_deleted_space_is_gone, "it takes a write", deleted, _asking(deleted, write=0)
    erased = last("erased")
    yield operating.an_erased_object_is_gone, "a file keeps it", erased, _asking(erased, files=["log"])
    yield operating.an_erased_object_is_gone, "it takes another along", erased, _asking(erased, lost=1)
    verify = last("verify")
    yield outcomes.stores_verify, "a store is damaged", verify, replace(verify, asked={"code": 1})


def every_lie_is_caught(entries: list[Entry]) -> bool:
    space = spaces(entries)[0]
    lies = list(_lies(History(entries, space)))
    missed = [f"{promise.__name__}: never put to the test" for promise in set(PROMISES) - {lie[0] for lie in lies}]
    for promise, what, true, false in lies:
        if not any(promise(History([false if entry is true else entry for entry in entries], space))):
            missed.append(f"{promise.__name__}: {what}")
    print(*(f"MISSED  {miss}\n" for miss in missed), f"{len(lies)} tampered records, {len(missed)} missed", sep="")
    return not missed
