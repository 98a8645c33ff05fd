"""What has to come of the requests and the checks that a drill makes."""

import statistics
from collections import defaultdict
from collections.abc import Iterator

from record import Json
from rules.facts import Facts
from rules.log import NEVER, Log, writes_of
from rules.verdict import Verdict

# A thirtieth of what the device waits with.
MOST_BYTES_WHILE_WAITING = 1 << 20
# The exit codes of commands.
NOT_FOUND = 3
NOT_PERMITTED = 5


def times_of_saves(log: Log) -> Iterator[str]:
    """They are shown, and not judged."""
    saves = [entry for entry in log.ok("create") if entry["q"].get("must") == "save"]
    for drill in log.of("drill"):
        if times := [it["t1"] - it["t0"] for it in saves if drill["t0"] <= it["t0"] < drill["t1"]]:
            waits = f"{len(times)} saves, median {statistics.median(times):.3f} s, longest {max(times):.2f} s"
            yield f"   {drill['name']}: {drill['t1'] - drill['t0']:.0f} s, {waits}"


def _check_writes(facts: Facts, rule: Verdict) -> None:
    tokens = {it.get("w") for change in facts.kept if isinstance(it := facts.changes.payload.get(change), dict)}
    for entry in facts.log.of("create", "edit"):
        must, status = entry["q"].get("must"), entry["st"]
        if must == "save":
            rule("a write is saved while two owners work", status == 200 and entry["r"]["saved"], entry, entry["r"])
        elif must == "be refused":
            rule("a write without the right is refused", status == 403, entry, entry["r"])
        elif must == "fail":
            is_kept = entry["q"]["items"][0]["patch"]["w"] in tokens
            rule("a device without its folder fails a write", status == 500 and not is_kept, entry, entry["r"])


def _check_outage(facts: Facts, rule: Verdict, outage: Json) -> None:
    for change, entry in facts.wrote.items():
        if outage["t0"] < entry["t0"] < outage["t1"] and outage.get("s", entry["s"]) == entry["s"]:
            is_unsaved = facts.ever_saved.get(change, NEVER) > outage["t1"]
            rule("one node alone saves and shows nothing", is_unsaved, entry, change, outage["k"])
    for entry in facts.log.of("sync") if outage["k"] == "no quorum" else []:
        if outage["t0"] < entry["t0"] and entry["t1"] < outage["t1"]:
            rule("one node alone ends no sync", entry["st"] != 200, entry)


def _check_looks(facts: Facts, rule: Verdict) -> None:
    """A look is what a device showed where its `sync` had ended."""
    changes, batches = facts.changes, defaultdict(list)
    for entry in facts.log.ok("batch") if facts.log.of("look") else []:
        batches[entry["s"]].append([it["change"] for it in writes_of(entry) if it["change"] in changes.all])
    for look in facts.log.of("look"):
        for key in ("heads", "held_heads"):
            masks = {item["id"]: changes.mask(item.get(key, item["heads"])) or 0 for item in look["objects"]}
            for batch in batches[look["s"]]:
                listed = [it for it in batch if facts.type[changes.all[it].object_id] == "form"]
                shown = {bool(masks.get(changes.all[it].object_id, 0) & changes.bit[it]) for it in listed}
                rule("a sync ends on all of a batch's edits or none", len(shown) < 2, look, key, batch[:3])


def _check_deletions(facts: Facts, rule: Verdict) -> None:
    for entry in facts.log.of("deleted space"):
        tablet = entry["tablet"]
        rule("nothing is left of a deleted space", not entry["files"] and not entry["objects"], entry, entry)
        has_stopped = set(entry["codes"].values()) == {NOT_PERMITTED}
        is_told = (tablet["deleted"], tablet["unsaved"], tablet["refused"]) == (True, 0, 1)
        rule("the tablet of a deleted space stops, and says so", has_stopped and is_told, entry, entry)
    for entry in facts.log.of("erased objects"):
        rule("nothing is left of an erased object", not entry["files"] and entry["get"] == NOT_FOUND, entry, entry)
        rule(
            "an erasure takes just what it names", entry["shown"] == entry["named"] and not entry["lost"], entry, entry
        )


def check(facts: Facts, rule: Verdict) -> None:
    log = facts.log
    _check_writes(facts, rule)
    _check_looks(facts, rule)
    _check_deletions(facts, rule)
    for outage in log.of("no quorum", "one disk"):
        _check_outage(facts, rule, outage)
    for entry in log.of("store"):
        rule("a store verifies", entry["code"] == 0, entry, entry["who"], entry["said"])
    for entry in log.of("traffic"):
        rule("waiting for room costs little", entry["bytes"] <= MOST_BYTES_WHILE_WAITING, entry, entry["bytes"])
    for entry in log.of("bad"):
        is_named = entry["st"] in (400, 403) and entry["r"]["error"] and entry["r"]["message"]
        rule("bad input gets a named error", is_named or not entry["st"], entry, entry["q"], entry["r"])
    if searches := log.of("relays"):
        rule("some fault has met devices on relays", any(entry["who"] for entry in searches))
