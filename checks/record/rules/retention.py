"""Objects go neither too early nor too late, edits hold them back, and they stay gone."""

import json

from record import Json
from rules.facts import Facts
from rules.lifetimes import SLACK_SECONDS
from rules.log import NEVER, overlaps
from rules.verdict import Verdict
from rules.views import current_as_of


def _first_missed(facts: Facts) -> dict[str, Json]:
    """For each object that has expired, the first list that shows so."""
    missed: dict[str, Json] = {}
    for entry, object_id, _ in sorted(facts.absences, key=lambda sight: sight.entry["t1"]):
        if facts.type[object_id] == "read":
            missed.setdefault(object_id, entry)
    return missed


def _check_not_early(facts: Facts, rule: Verdict, object_id: str, entry: Json) -> None:
    runs = [run for run in facts.lifetimes.chances(object_id, entry["s"]) if run.entry["t0"] < entry["t1"]]
    rule("E1 E2 E6 nothing goes before its keep is over", runs, entry, object_id)
    for change in facts.changes.of[object_id] if runs else []:
        if change in facts.saved and change != object_id:
            made = facts.changes.made_at(change)
            may_go = any(run.even_if_edited or run.entry["t1"] + SLACK_SECONDS > made + run.keep / 4 for run in runs)
            rule("E3 a saved edit holds its object back", may_go, entry, object_id, change, made - facts.log.zero)


def _surely_due_before(facts: Facts, space: Json) -> float:
    """An object that was made and saved before this time has been due at a run that held nothing back."""
    rules, latest = facts.lifetimes.rules[space["s"]], 0.0
    for run in facts.log.of("expire"):
        if run["code"] != 0 or not any(
            it["space"] == space["id"] and not it["held_back"] for it in json.loads(run["out"])
        ):
            continue
        start = run["t0"] - 1.25 * max(it["keep"] or 0 for it in rules if it["t0"] < run["t1"]) - 1
        standing = facts.log.in_force(rules, start, run["t1"])
        # A lift that has failed may still turn up, and then outranks the rules that have not seen it.
        lifts = [it for it in rules if not it["keep"] and (it in standing or not facts.log.surely_holds(it))]
        if not lifts and rules[0]["t1"] < start:
            latest = max(latest, start)
    return latest


def _check_not_late(facts: Facts, rule: Verdict) -> None:
    due_before = {space["s"]: _surely_due_before(facts, space) for space in facts.log.of("space")}
    for change_id, change in facts.changes.all.items():
        object_id = change.object_id
        if facts.type.get(object_id) == "read" and change.parents == (object_id,):
            if max(change.time_ms / 1000, facts.saved.get(change_id, NEVER)) < due_before[facts.space[object_id]]:
                rule("E2 what is due expires", object_id not in facts.end, None, object_id, change)


def _cutoff_may_be_lost(facts: Facts, missed: Json, later: Json) -> bool:
    """A run that has not ended may have signed a cutoff that the journal lacks."""
    return any(it["t0"] < later["t1"] for it in facts.log.of("lost cutoff")) or any(
        run["code"] != 0 and overlaps(run, disaster["backup"], missed["t1"])
        for disaster in facts.log.of("disaster")
        if disaster["t0"] < later["t1"]
        for run in facts.log.of("expire")
        if run["t0"] < disaster["lost"] and (run["is_cut"] or run["t1"] > disaster["t0"])
    )


def check(facts: Facts, rule: Verdict) -> None:
    missed = _first_missed(facts)
    for object_id, entry in missed.items():
        _check_not_early(facts, rule, object_id, entry)
    for sight in facts.sights:
        if sight.item and (first := missed.get(sight.object_id)):
            # An erasure is final, so a `fetch` reports it without asking a node.
            since = facts.synced(sight.entry) if sight.item == {"erased": True} else current_as_of(facts, sight)
            may_show = first["t1"] > since or _cutoff_may_be_lost(facts, first, sight.entry)
            rule("E4 an expired object stays gone", may_show, *sight, first["t1"] - facts.log.zero)
    if facts.log.has_ended:
        _check_not_late(facts, rule)
