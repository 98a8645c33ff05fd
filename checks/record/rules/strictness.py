"""What holds of writes where no data is lost, expired or erased, and no rights change but by revocation.

That is so in a run of drills.
"""

from itertools import pairwise

from record import Json
from rules.facts import Facts
from rules.log import WRITES, overlaps, writes_of
from rules.verdict import Verdict


def _is_sound_member(facts: Facts, entry: Json) -> bool:
    return all(grant["role"] == "writer" for grant in facts.grants[entry["d"], entry["s"]])


def _check_origins(facts: Facts, rule: Verdict) -> None:
    changes, calls = facts.changes, facts.log.of(*WRITES)
    answered = {write["change"]: entry for entry in facts.log.ok(*WRITES) for write in writes_of(entry)}
    # The answer to these was lost, or was a refusal that came while they waited.
    unsure = [entry for entry in calls if entry["st"] == 0 or (entry["st"] >= 400 and "in_doubt" in entry["r"])]
    for change_id in facts.kept - answered.keys():
        change, made = changes.all[change_id], changes.made_at(change_id)
        payload = changes.payload.get(change_id)
        # The rules of writes trace the others, by their tokens and their bytes. A put has no token.
        lacks_a_token = isinstance(payload, dict) and "w" not in payload and facts.type[change.object_id] != "cust"
        if lacks_a_token or change.kind == "tombstone":
            has_cause = any(it["d"] == change.author and overlaps(it, made - 1, made + 1) for it in unsure)
            rule("each change is one that somebody wrote", has_cause, None, change_id, change)
    for change_id, entry in answered.items():
        is_plain = "key" not in entry["q"] and not any("name" in item for item in entry["q"]["items"])
        if is_plain and entry["k"] != "delete" and change_id in changes.all:
            rule("a change has its writer as its author", changes.all[change_id].author == entry["d"], entry, change_id)
    for entry, object_id, item in facts.sights:
        for head in item.get("heads", ()) if _is_sound_member(facts, entry) else ():
            is_real = head in facts.kept and changes.all[head].object_id == object_id
            rule("each head that is shown is in the cluster", is_real, entry, object_id, head)


def _check_errors(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.of(*WRITES):
        rule("a sound write is not called bad", entry["st"] not in (400, 413), entry, entry["r"])
    for entry in facts.log.entries:
        if entry.get("st") == 503:
            stops = [it for it in facts.log.of("fault") if entry["d"] in it["who"]]
            rule(
                "only a device that stops is unavailable",
                any(overlaps(it, entry["t0"], entry["t1"]) for it in stops),
                entry,
                entry["r"],
            )


def _check_refusals(facts: Facts, rule: Verdict) -> None:
    for tellings in facts.refusals.values():
        entry, item = tellings[0]
        rule("only a revoked device has refused writes", not _is_sound_member(facts, entry), entry, item)
    places = {change: place for place, change in enumerate(facts.wrote)}
    for entry in facts.log.ok("refused"):
        listed = [item for item in entry["r"]["changes"] if item["id"] in places]
        is_in_order = all(places[first["id"]] < places[second["id"]] for first, second in pairwise(listed))
        rule("the refused list is in the order of writing", is_in_order, entry)
        for item in listed:
            is_described = (
                item.get("type") == facts.type[item["object"]] and item.get("parents") and item.get("time_ms")
            )
            rule("the refused list describes each change", is_described, entry, item)
            if entry["q"].get("will_be_retried"):
                is_saved = item["id"] in facts.kept and set(facts.changes.all[item["id"]].parents) == set(
                    item["parents"]
                )
                rule("a retry saves refused work as it was listed", is_saved, entry, item)


def _check_events(facts: Facts, rule: Verdict) -> None:
    """The prober's last stream stays open to the end."""
    listen = [entry for entry in facts.log.of("listen") if entry["d"] == "prober"][-1]
    events = [event for event in facts.log.events if event["d"] == "prober"]
    changed = {object_id for event in events if event["event"] == "changed" for object_id in event["objects"]}
    saved = {event["change"] for event in events if event["event"] == "saved"}
    for change, entry in facts.wrote.items():
        if entry["t0"] > listen["t1"] and entry["s"] == listen["s"] and change in facts.kept:
            object_id = facts.changes.all[change].object_id
            rule("an unbroken stream names each changed object", object_id in changed, entry, object_id)
            if entry["d"] == "prober":
                rule("an unbroken stream tells of each own save", change in saved, entry, change)


def check(facts: Facts, rule: Verdict) -> None:
    if facts.log.is_drilled and facts.log.has_ended:
        _check_origins(facts, rule)
        _check_errors(facts, rule)
        _check_refusals(facts, rule)
        _check_events(facts, rule)
