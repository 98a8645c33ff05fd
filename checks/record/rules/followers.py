"""Events, tables, live queries and the `changed` feeds follow what the lists show.

What is the same in two lists of a type has to be so in a table, or in a copy by `changed`, that is read between them.
"""

import bisect
import json
from collections import defaultdict

from record import Json
from rules.facts import Facts, by_member
from rules.log import WRITES, overlaps
from rules.verdict import Verdict

CRASHES = ("device kill", "device copy", "device slow", "device power")


def _by_id(entry: Json) -> dict[str, Json]:
    return {item["id"]: item for item in entry["r"]["objects"]}


def _mirrors(listed: Json | None, copied: Json | None) -> bool:
    def gist(item: Json) -> object:
        return item["heads"], item["deleted"], item.get("erased")

    if listed and listed["state"] == "pending":
        return True
    held = gist(listed) if listed and listed["state"] == "present" else None
    return held == (gist(copied) if copied and not copied["gone"] else None)


class _App:
    """Goes through the requests of one app, in order."""

    def __init__(self, facts: Facts, rule: Verdict, events: list[Json]) -> None:
        self._facts, self._rule = facts, rule
        self._heard_until = events[-1]["t"] if events else 0
        # When events have named each object. One that says `missed` is under "".
        self._named: dict[str, list[float]] = defaultdict(list)
        for event in events:
            for object_id in {"changed": event.get("objects", []), "missed": [""]}.get(event["event"], []):
                self._named[object_id].append(event["t"])
        self._copy: dict[str, Json] = {}
        self._last_page: Json = {}
        self._expiries_by_damage = 0
        self._lists: dict[str, Json] = {}
        # The last list, and the requests since.
        self._recent: list[Json] = []

    def take(self, entry: Json) -> None:
        if entry["k"] == "changed" and entry["st"] == 410:
            self._check_expired_cursor(entry)
        elif entry["k"] == "changed" and entry["st"] == 200:
            if "after" not in entry["q"]:
                self._copy = {}
            self._copy |= _by_id(entry)
            self._last_page = entry
        if entry["k"] != "list" or entry["st"] != 200:
            self._recent.append(entry)
            return
        first = self._lists.get(entry["q"]["type"])
        if first and self._facts.in_one_era(first, entry):
            self._check_events(first, entry)
            if self._recent[0] is first and self._recent[1:] and self._recent[-1]["st"] == 200:
                self._check_between(first, self._recent[1:], entry)
        self._lists[entry["q"]["type"]], self._recent = entry, [entry]

    def _check_expired_cursor(self, entry: Json) -> None:
        log, since = self._facts.log, self._last_page["t0"]
        crashes = [it for it in log.of("fault") if entry["d"] in it["who"] and it["what"] in CRASHES]
        has_cause = any(overlaps(it, since, entry["t1"]) for it in crashes)
        # Damage is found at any later time, and costs one cursor.
        harms = [it for it in log.of("fault") if entry["d"] in it["who"] and it["what"] == "device rot"]
        if not has_cause and self._expiries_by_damage < sum(overlaps(it, log.zero, entry["t1"]) for it in harms):
            has_cause, self._expiries_by_damage = True, self._expiries_by_damage + 1
        has_cause = has_cause or not self._facts.in_one_era(self._last_page, entry)
        self._rule("D39 a cursor expires only for a cause", has_cause, entry, since - log.zero)

    def _check_events(self, first: Json, second: Json) -> None:
        def is_named(key: str) -> bool:
            times = self._named[key]
            return bisect.bisect(times, first["t0"]) < bisect.bisect(times, second["t1"] + 15)

        if second["t1"] + 5 > self._heard_until or first["t0"] < self._facts.log.zero + 8:
            return
        if self._facts.log.is_drilled:
            # How far a listener lags depends on the machine. The prober's unbroken stream is judged instead.
            return
        old, new = _by_id(first), _by_id(second)
        for object_id in old.keys() | new.keys():
            before, after = old.get(object_id, {}), new.get(object_id, {})
            if any(before.get(field) != after.get(field) for field in ("heads", "state")):
                self._rule("D38 each change has an event", is_named(object_id) or is_named(""), second, before, after)

    def _check_between(self, first: Json, steps: list[Json], second: Json) -> None:
        old, new, kind, last = _by_id(first), _by_id(second), second["q"]["type"], steps[-1]

        def steady(ids: set[str]) -> list[tuple[str, Json | None]]:
            return [(it, new.get(it)) for it in ids | new.keys() if old.get(it) == new.get(it)]

        if len(steps) == 1 and last["k"] == "query" and last["q"]["t"] == kind:
            rows = {row[0]: json.loads(row[3]) for row in last["r"]["rows"]}
            for object_id, item in steady(set(rows)):
                if item and item["state"] == "pending":
                    self._rule("Q7 complete is false while a row is pending", not last["r"]["complete"], last, item)
                else:
                    heads = item["heads"] if item and item["state"] == "present" and not item["deleted"] else None
                    row = rows.get(object_id)
                    self._rule("Q1 Q2 a table has just the held objects", row == heads, last, object_id, item, row)
        elif all(step["k"] == "changed" for step in steps) and last["r"]["count"] < last["q"]["limit"]:
            for object_id, item in steady({it for it, copied in self._copy.items() if copied["type"] == kind}):
                copied = self._copy.get(object_id)
                self._rule("D39 changed misses nothing", _mirrors(item, copied), last, item, copied)


def _check_last_lists(facts: Facts, rule: Verdict) -> None:
    spaces = {space["id"]: space["s"] for space in facts.log.of("space")}
    copies: dict[str, dict[str, Json]] = {}
    for entry in facts.log.ok("all"):
        copy = copies[entry["d"]] if "after" in entry["q"] else {}
        copies[entry["d"]] = {key: it for key, it in copy.items() if it["space"] not in entry["r"]["left"]} | _by_id(
            entry
        )
    for entry in facts.log.ok("list"):
        if not entry["q"].get("last"):
            continue
        listed, scope = _by_id(entry), (entry["s"], entry["q"]["type"])
        for object_id in listed.keys() | {it for it in facts.end if (facts.space[it], facts.type[it]) == scope}:
            own, kept = listed.get(object_id, {}), facts.end.get(object_id, {})
            rule("B2 B3 all have the same heads at the end", own.get("heads") == kept.get("heads"), entry, own, kept)
        if entry["d"] in copies:
            copy = {key: it for key, it in copies[entry["d"]].items() if (spaces[it["space"]], it["type"]) == scope}
            for object_id in listed.keys() | copy.keys():
                pair = (listed.get(object_id), copy.get(object_id))
                rule("D40 the feed of all spaces misses nothing", _mirrors(*pair), entry, *pair)


def _may_be_let_go(facts: Facts, creation: Json, by: float) -> bool:
    """An on-demand object has a row only until it is saved, which can be between two looks of a live query."""
    statuses = by_member(facts.log.ok("sync", "status", "select"))[creation["d"], creation["s"]]
    statuses = [it for it in statuses if facts.era(it, it["t1"]) == facts.era(creation, creation["t1"])]
    nearest = [it for it in statuses if it["t1"] < creation["t0"]][-1:] or statuses[:1]
    is_on_demand = any("order" in it["r"]["on_demand"] for it in nearest)
    return is_on_demand and facts.ever_saved.get(creation["r"]["change"], by) < by


def _check_live_queries(facts: Facts, rule: Verdict) -> None:
    creations = [it for it in facts.log.ok("create") if it["q"]["type"] == "order" and "key" not in it["q"]]
    orders = by_member([it for it in creations if it["r"]["change"] not in facts.refusals])
    for entry in facts.log.ok("watch"):
        start, end, after = entry["t0"], entry["t1"], entry["q"]["after"]
        if after:
            rule(
                "Q8 a live query waits until its result differs",
                entry["r"]["next"] != after or end > start + 7.9,
                entry,
            )
        is_long = end > start + 4 and not facts.log.is_drilled
        if is_long and not any(entry["d"] in it["who"] and overlaps(it, start, end) for it in facts.log.of("fault")):
            missed = [it for it in orders[entry["d"], entry["s"]] if start < it["t0"] and it["t1"] < end - 3]
            missed = [it for it in missed if not _may_be_let_go(facts, it, end)]
            rule("Q8 a live query ends when its result differs", not missed, entry)


def check(facts: Facts, rule: Verdict) -> None:
    requests = facts.log.of("list", "query", "changed", "select", "leave", *WRITES)
    events = by_member(facts.log.events)
    for member, entries in by_member([it for it in requests if it["k"] != "list" or it["q"].get("app")]).items():
        app = _App(facts, rule, events[member])
        for entry in entries:
            app.take(entry)
    _check_live_queries(facts, rule)
    if facts.log.has_ended:
        _check_last_lists(facts, rule)
