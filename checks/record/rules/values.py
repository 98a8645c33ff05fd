"""Values and conflicts, wherever they are shown, against the replay of their heads."""

import json
from decimal import Decimal

from record import Json
from rules.facts import Facts
from rules.verdict import Verdict


def _may_list_fewer_conflicts(facts: Facts, entry: Json, object_id: str) -> bool:
    """0.10.0 does not work out the conflicts between puts."""
    return facts.type.get(object_id) == "cust" and facts.runs(entry, "0.10.0")


def _check_object(facts: Facts, rule: Verdict, entry: Json) -> None:
    item = entry["r"]
    about = (entry, item["id"], item["heads"], item["held_heads"])
    if item["state"] == "present":
        rule("B3 a present object is held to its heads", item["heads"] == item["held_heads"], *about)
    known, held = facts.changes.mask(item["heads"]), facts.changes.mask(item["held_heads"])
    if known is not None and held is not None:
        rule("B3 heads cover what is held", not held & ~known, *about)
    if entry["k"] == "fetch" and facts.has_one_thread():
        rule("D33 fetch gives a present object", item["held_heads"], *about)
    if state := facts.replay(item["id"], item["held_heads"]):
        is_right = (item["value"], item["deleted"]) == (state.value, state.is_deleted)
        rule("D13 D17 W5 W9 the value is the replay", is_right, *about, item["value"], state.value)
        plain = [conflict for conflict in item["conflicts"] if not conflict["path"].startswith("/n")]
        shown = {conflict["path"]: [side["change"] for side in conflict["values"]] for conflict in plain}
        if not _may_list_fewer_conflicts(facts, entry, item["id"]):
            rule("D15 conflicts list each side", shown == state.conflicts, *about, shown, state.conflicts)


def _check_rows(facts: Facts, rule: Verdict, entry: Json) -> None:
    for object_id, _, value, heads_text, conflicted, unsaved, is_found in entry["r"]["rows"]:
        heads = json.loads(heads_text)
        if is_found is not None:
            rule("Q5 index and search find the row", is_found, entry, object_id)
        if entry["t0"] > facts.log.final:
            rule("Q3 unsaved=1 ends", not unsaved, entry, object_id)
        if not (state := facts.replay(object_id, heads)):
            continue
        is_marked = conflicted or not state.conflicts or _may_list_fewer_conflicts(facts, entry, object_id)
        is_right = json.loads(value) == state.value and not state.is_deleted and is_marked
        rule("Q3 a row is the replay of its heads", is_right, entry, object_id, value, state)
        if not unsaved and facts.log.has_ended and not facts.may_be_gone(object_id):
            is_saved = all(head in facts.kept or head in facts.shaky for head in heads)
            rule("Q3 unsaved=0 only if saved", is_saved, entry, object_id, heads)


def check(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.ok("get", "fetch"):
        _check_object(facts, rule, entry)
    for entry in facts.log.of("number"):
        rule("no number is rounded", Decimal(entry["sent"]) == Decimal(entry["shown"]), entry, entry)
    for entry in facts.log.ok("query"):
        _check_rows(facts, rule, entry)
    for entry in facts.log.ok("all"):
        for item in entry["r"]["objects"]:
            has_value = item.get("state") == "present" and not item.get("erased")
            if has_value and (state := facts.replay(item["id"], item["heads"])):
                is_right = (item["value"], item["deleted"]) == (state.value, state.is_deleted)
                rule("D40 the feed's value is that of its heads", is_right, entry, item, state.value)
