"""Changes, their payloads, and pages of history."""

from record import FRESH, Json
from rules.changes import EMPTY, Changes
from rules.facts import Facts
from rules.verdict import Verdict


def _check_page(changes: Changes, rule: Verdict, entry: Json) -> None:
    asked, items = entry["q"], entry["r"]["changes"]
    page, earlier = {item["id"] for item in items}, set()
    is_from_root = "since" not in asked and not asked["page"]
    for item in items:
        rule(
            "B9 a change is the same everywhere",
            changes.all[item["id"]] == changes.parse(asked["o"], item),
            entry,
            item,
        )
        follows = all(it in earlier or (not is_from_root and it not in page) for it in item["parents"])
        rule("B3 D41 histories are whole, parents first", follows and item["id"] not in earlier, entry, item)
        earlier.add(item["id"])
    if "since" in asked and (covered := changes.mask(asked["since"].split(","))) is not None:
        given = sum(changes.bit[it] for it in page)
        has_gap = not asked["page"] and any(changes.past.get(it, 0) & ~(covered | given) for it in page)
        rule("D41 since gives just what is uncovered", not given & covered and not has_gap, entry, asked)


def check(facts: Facts, rule: Verdict) -> None:
    changes, payloads = facts.changes, facts.log.ok("pay")
    for entry in facts.log.ok("hist"):
        _check_page(changes, rule, entry)
    for entry in payloads:
        if entry["r"] != EMPTY:
            rule(
                "S14 a payload reads the same everywhere",
                changes.payload[entry["q"]["c"]] == entry["r"],
                entry,
                entry["q"],
            )
    read = {entry["q"]["c"] for entry in payloads if entry["d"] == FRESH}
    for change in facts.kept:
        rule("S2 every payload can be read at the end", change in read or not changes.all[change].size, None, change)
    for entry, object_id, item in facts.sights:
        if "type" in item:
            rule("B5 an object has one type", facts.type[object_id] == item["type"], entry, object_id)
