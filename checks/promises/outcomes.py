"""Promises about what became of each write, and about the state at the end."""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from history import AFTER_RESTORE, AUDITOR, History, shown
from record import NO_ANSWER, Entry
from views import saved_by

CONVERGENCE_SECONDS = 60
# A thirtieth of what the device waits with.
MOST_BYTES_WHILE_WAITING = 1 << 20


def _is_kept(history: History, write: Entry) -> bool:
    change = write.answer["change"]
    kept = history.changes.get(change)
    return (
        kept is not None
        and kept.object == write.answer["id"]
        and history.is_by(change, write.who)
        and write.asked["payload"] in (None, history.payloads.get(change))
        and sorted(write.asked.get("parents") or []) in ([], history.follows(change))
    )


def _listed(history: History, who: str) -> list[dict[str, Any]]:
    lists = [entry for entry in history.of("refused", who) if entry.ok]
    return [change for entry in (lists[-1:] if who in history.regranted else lists) for change in entry.answer]


def _refused(history: History, who: str) -> set[str]:
    return {change["id"] for change in _listed(history, who)}


def _within(history: History, outer: Entry) -> list[Entry]:
    return [entry for entry in history.entries if outer.start < entry.start and entry.end < outer.end]


def saved_means_safe(history: History) -> Iterator[str]:
    for write in history.writes.values():
        if write.answer["saved"] and not _is_kept(history, write):
            yield f"saved, but not kept as written: {write}"


def no_write_is_dropped(history: History) -> Iterator[str]:
    readable = {(e.who, e.asked["change"]) for e in history.of("payload") if e.ok}
    refused = {who: _refused(history, who) for who in history.grants}
    # Earlier releases have no such mark, and what they list is in doubt.
    final = {it["id"] for who in history.grants for it in _listed(history, who) if not it.get("in_doubt", True)}
    for change, write in history.writes.items():
        if change not in refused[write.who]:
            if not _is_kept(history, write):
                yield f"neither kept nor listed as refused: {write}"
        elif write.who not in history.revoked:
            yield f"valid work was refused: {write}"
        elif change in final and change in history.changes:
            yield f"refused for good, yet in the cluster: {write}"
        elif write.who in history.regranted and change in history.changes:
            yield f"in the cluster, yet still listed as refused after a new grant: {write}"
        elif write.asked["payload"] and (write.who, change) not in readable:
            yield f"refused, and not readable: {write}"


def nothing_is_invented(history: History) -> Iterator[str]:
    """Each change is one write that succeeded, or whose answer was lost. Each payload is the one written."""
    unanswered = [entry for entry in history.of("write") if entry.status == NO_ANSWER]
    refused = set().union(*(_refused(history, who) for who in history.revoked))
    joined = {(parent, change.author) for change in history.changes.values() for parent in change.parents}
    for name, change in history.changes.items():
        if name in history.joins and (name, change.author) in joined:
            continue
        if name in history.writes or (name == change.object and len(history.trees[name]) > 1):
            continue
        for entry in unanswered:
            if entry.asked["payload"] == history.payloads.get(name) or (
                entry.asked["payload"] is None and entry.asked["object"] == change.object
            ):
                unanswered.remove(entry)
                break
        else:
            source = history.attempts.get(history.payloads.get(name))
            yield f"nobody wrote {name} {change}; its payload is that of {source}"
    for entry in history.of("payload"):
        write = history.writes.get(entry.asked["change"])
        if entry.ok and write and write.asked["payload"] not in (None, entry.answer):
            yield f"{entry} is not what was written by {write}"
    for entry in history.entries:
        for item in shown(entry):
            for head in item["heads"]:
                own = entry.who in history.revoked and head in refused
                if not own and (head not in history.changes or history.changes[head].object != item["id"]):
                    yield f"head {head} of {item['id']} is not in the cluster: {entry}"
            created = history.writes.get(history.trees.get(item["id"], ["", ""])[-1])
            if created and created.asked["type"] != item["type"]:
                yield f"{item} has another type than {created}"


def values_are_the_merged_patches(history: History) -> Iterator[str]:
    for entry in history.of("read"):
        is_promised = entry.who not in history.revoked and entry.start > history.upgraded
        if entry.ok and is_promised and entry.answer["state"] != "skipped":
            deleted, value = history.value(entry.answer["id"], entry.answer["held_heads"])
            if (entry.answer["deleted"], entry.answer["value"]) != (deleted, None if deleted else value):
                yield f"expected deleted={deleted} and {value}: {entry}"


def replicas_converge(history: History) -> Iterator[str]:
    """Digests agree in time, and behind them are the same heads: those of the cluster's histories."""
    (converge,) = history.of("converge")
    last = history.of("digests")[-1].asked
    if converge.end - converge.start > CONVERGENCE_SECONDS or len({*last["nodes"], *last["devices"]}) != 1:
        yield f"after {converge.end - converge.start:.0f} s the digests were {last}"
    expected = {target: history.heads(target) for target in history.trees}
    for who in set(history.members()) - {entry.who for entry in history.of("dismiss")}:
        lists = [entry for entry in history.of("list", who) if entry.start > converge.end]
        for entry in lists:
            found = {item["id"]: item["heads"] for item in shown(entry)}
            if found != expected or len(found) != len(entry.answer):
                differing = [target for target in found | expected if found.get(target) != expected.get(target)]
                yield f"{differing[:3]} differ from the cluster in {entry}"
        if not lists or any(item["state"] == "pending" for item in shown(lists[-1])):
            yield f"{who} did not end with all that it selects"


def nothing_is_saved_by_one_node(history: History) -> Iterator[str]:
    for outage in history.of("no_quorum") + history.of("one_disk"):
        entries = _within(history, outage)
        written = {entry.answer["change"]: entry for entry in entries if entry.op == "write" and entry.ok}
        yield from (f"saved with no quorum: {write}" for write in written.values() if write.answer["saved"])
        for entry in entries:
            if entry.op == "sync" and entry.ok and outage.op == "no_quorum":
                yield f"synced with no quorum: {entry}"
            for item in shown(entry):
                if any(head in written and written[head].who != entry.who for head in item["heads"]):
                    yield f"another device's unsaved change is shown: {item} in {entry}"


def saving_goes_on_without_one_node(history: History) -> Iterator[str]:
    for probe in history.of("must_save"):
        writes = [entry for entry in _within(history, probe) if entry.op == "write" and entry.who == probe.who]
        if not any(write.ok and write.answer["saved"] for write in writes):
            yield f"nothing was saved during {probe}"


def waiting_costs_little(history: History) -> Iterator[str]:
    for entry in history.of("traffic"):
        if entry.asked["bytes"] > MOST_BYTES_WHILE_WAITING:
            yield f"it moved what could not be stored: {entry}"


def revocation_holds(history: History) -> Iterator[str]:
    saved_at = {change: time for time, change in saved_by(history)}
    for who, revoked in history.revoked.items():
        regranted = history.regranted.get(who)
        for change, payload in history.payloads.items():
            attempt = history.attempts.get(payload)
            is_excused = regranted and saved_at.get(change, regranted) >= regranted
            if attempt and attempt.who == who and attempt.start > revoked and not is_excused:
                yield f"{change} was saved although written after {revoked:.3f}: {attempt}"
        later = {change for change, write in history.writes.items() if write.start > revoked and write.who != who}
        for entry in history.of("read", who) + history.of("list", who):
            for item in shown(entry):
                if later.intersection(item["heads"]) and entry.end < (regranted or math.inf):
                    yield f"{item} was written after the revocation at {revoked:.3f}: {entry}"


def errors_are_the_documented_ones(history: History) -> Iterator[str]:
    """Bad input is named as such. Damage is answered with `not_held`, 503 needs a stop, and 500 a lost folder."""
    restarts = history.of("restart")
    doomed = [e for gone in history.of("no_folder") for e in _within(history, gone) if e.who == gone.who]
    for entry in history.entries:
        if entry in doomed:
            if entry.status != 500:
                yield f"a device with no folder did not fail a write: {entry}"
            continue
        if entry.status == 503 and any(r.who == entry.who and r.start < entry.end < r.end for r in restarts):
            continue
        if entry.status >= 500:
            yield f"the device failed: {entry}"
        elif entry.op == "write" and entry.status in (400, 413) and entry.start > history.upgraded:
            yield f"a sound write was turned down: {entry}"
        elif entry.op == "bad" and entry.status != NO_ANSWER:
            if entry.status not in (400, 403) or not (entry.answer["error"] and entry.answer["message"]):
                yield f"not refused as bad: {entry}"


def events_tell_of_everything(history: History) -> Iterator[str]:
    for listen in history.of("listen"):
        who, writes = listen.who, {change: e for change, e in history.writes.items() if e.start > listen.end}
        written = {history.changes[change].object for change in writes.keys() & history.changes.keys()}
        events = [entry.answer for entry in history.of("event", who)]
        changed = {target for event in events if event["event"] == "changed" for target in event["objects"]}
        saved = {event["change"] for event in events if event["event"] == "saved"}
        yield from (f"{who} had no event for object {target}" for target in written - changed)
        for change, write in writes.items():
            if write.who == who and change not in saved:
                yield f"no event said that this was saved: {write}"


def batches_are_whole(history: History) -> Iterator[str]:
    """In the cluster, and where a `sync` ended. `sync_is_a_barrier` asks for all of a batch once a part is shown."""
    for name, batch in history.batches.items():
        if None in batch and any(batch):
            yield f"{batch.count(None)} of {len(batch)} writes were not kept: {history.attempts[name]}"
    for look in history.of("after_sync"):
        items = {item["id"]: item for e in _within(history, look) if e.who == look.who for item in shown(e)}
        for key in ("heads", "held_heads"):
            known = {
                change
                for target, item in items.items()
                for change in history.names(target, history.past(item.get(key, item["heads"])))
            }
            for batch in history.batches.values():
                if 0 < (count := len(known.intersection(batch))) < len(batch):
                    yield f"a sync ended with {count} of a batch's {len(batch)} writes within its {key}: {look}"


def refused_work_can_be_retried(history: History) -> Iterator[str]:
    """The list is in the order of writing and describes each change. After a new grant, a retry saves them so."""
    order = {change: place for place, change in enumerate(history.writes)}
    for entry in history.of("refused"):
        listed = [c for c in entry.answer if c["id"] in order] if entry.ok and entry.start > history.upgraded else []
        for first, second in pairwise(listed):
            # 0.5.0 stored no order, so what it wrote within one millisecond only has parents first.
            is_old = history.writes[first["id"]].start < history.upgraded
            is_tie = is_old and first["time_ms"] == second["time_ms"] and second["id"] not in first["parents"]
            if order[first["id"]] > order[second["id"]] and not is_tie:
                yield f"{first} is listed before {second}, which was written earlier"
        for change in listed:
            kept, write = history.changes.get(change["id"]), history.writes[change["id"]]
            if change.get("type") != write.asked["type"] or not change.get("parents") or not change.get("time_ms"):
                yield f"{change} does not describe {write}"
            elif entry.who in history.regranted and (not kept or sorted(kept.parents) != sorted(change["parents"])):
                yield f"after the retry, {change} is {kept} in the cluster"
    yield from (f"the retry failed: {entry}" for entry in history.of("retry") if not entry.ok)


def held_content_outlives_a_restore(history: History) -> Iterator[str]:
    """The office never changes its selection, and held all of it when the cluster was restored."""
    selected = history.of("select", "office")[-1].asked["types"]
    found = history.payloads_found_by(AFTER_RESTORE)
    for change, payload in history.payloads.items():
        target = history.changes[change].object
        if (selected == "all" or history.types[target] in selected) and found.get(change) != payload:
            yield f"change {change} of {target} did not come back"


def stores_verify(history: History) -> Iterator[str]:
    if not history.of("verify", AUDITOR):
        yield "the stores were not verified"
    yield from (str(entry) for entry in history.of("verify") if entry.asked["code"] != 0)
