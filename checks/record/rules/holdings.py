"""What a device has to show and give of the content that it holds, in a run of drills."""

import bisect
from collections import defaultdict

from record import Json
from rules.facts import Facts, by_member
from rules.log import NEVER, WRITES, writes_of
from rules.selections import Choice, Pinned
from rules.verdict import Verdict

CHOICES = ("select", "pin", "unpin", "fetch")


class _Holder:
    """Goes through the requests of one device in one space, in the order in which they began."""

    def __init__(self, facts: Facts, rule: Verdict) -> None:
        self._facts, self._changes, self._rule = facts, facts.changes, rule
        self._choice, self._choice_is_made = Choice(), 0.0
        # When the selection was last set, and the last read of each object since.
        self._selected_at = 0.0
        self._reads: dict[str, Json] = {}
        self._own_writes: dict[str, list[tuple[float, str]]] = defaultdict(list)

    def take(self, entry: Json, next_choice: float) -> None:
        """`next_choice` is when the device was next asked to change what it keeps."""
        if entry["k"] in CHOICES:
            self._follow(entry)
            return
        if entry["k"] in WRITES:
            self._choice.follow_write(self._facts, entry)
        is_steady = self._choice.selection and self._choice_is_made < entry["t0"] and entry["t1"] < next_choice
        if entry["k"] in WRITES and entry["st"] in (200, 202):
            self._take_write(entry)
        elif entry["k"] == "get" and entry["st"] == 200:
            self._check_own_writes(entry, entry["r"])
            if is_steady:
                self._take_read(entry)
        elif entry["k"] == "list" and entry["st"] == 200:
            self._check_list(entry, bool(is_steady))
        elif entry["k"] in ("hist", "pay") and entry["st"] and is_steady and entry["q"]["o"] in self._reads:
            self._check_content(entry, self._reads[entry["q"]["o"]])

    def _follow(self, entry: Json) -> None:
        self._choice.follow(entry)
        self._choice_is_made = entry["t1"]
        if entry["k"] == "select":
            self._reads.clear()
            self._selected_at = entry["t1"]

    def _covers(self, heads: list[str], changes: list[str]) -> bool:
        mask, needed = self._changes.mask(heads), self._changes.mask(changes)
        return mask is None or needed is None or not needed & ~mask

    def _take_write(self, entry: Json) -> None:
        for item, write in zip(entry["q"]["items"], writes_of(entry), strict=False):
            if self._facts.wrote.get(write["change"]) is not entry:
                continue
            self._own_writes[write["id"]].append((entry["t1"], write["change"]))
            read = self._reads.get(write["id"])
            if read and read["t1"] < entry["t0"] and "parents" not in item and "o" in item:
                follows = self._covers([write["change"]], read["r"]["held_heads"]) and not read["r"]["deleted"]
                self._rule("an edit follows the live object that was just read", follows, entry, write, read["r"])

    def _take_read(self, entry: Json) -> None:
        item, synced = entry["r"], self._facts.synced(entry)
        if self._choice.skips(item["type"]):
            return
        self._reads[item["id"]] = entry
        if self._selected_at < synced and (held := self._changes.mask(item["held_heads"])) is not None:
            lacked = self._facts.saved_before(item["id"], synced) & ~held
            self._rule("after sync the selected content is held", not lacked, entry, item)

    def _check_own_writes(self, entry: Json, item: Json) -> None:
        if own := [change for time, change in self._own_writes.get(item["id"], [])[-3:] if time < entry["t0"]]:
            self._rule("a device shows its own writes", item["heads"] and self._covers(item["heads"], own), entry, item)

    def _check_list(self, entry: Json, is_steady: bool) -> None:
        kind, listed = entry["q"]["type"], {item["id"]: item for item in entry["r"]["objects"]}
        for object_id in self._own_writes:
            if self._facts.type[object_id] == kind:
                self._check_own_writes(entry, listed.get(object_id, {"id": object_id, "heads": []}))
        for item in listed.values() if is_steady and not self._choice.may_create(kind) else []:
            if self._choice.pinned(item, Pinned.NO) == Pinned.NO:
                self._rule("what is not wanted is skipped at once", item["state"] == "skipped", entry, item)

    def _check_content(self, entry: Json, read: Json) -> None:
        asked, held = entry["q"], read["r"]["held_heads"]
        if read["t1"] > entry["t0"] or not held:
            return
        if entry["k"] == "pay":
            if asked["c"] in self._changes.past and self._covers(held, [asked["c"]]):
                self._rule("a held change can be read", entry["st"] == 200, entry, asked, entry["r"])
        elif "since" not in asked and not asked["page"] and not entry["r"].get("next"):
            listed = {item["id"] for item in entry["r"].get("changes", [])}
            self._rule("a history reaches the held heads", listed.issuperset(held), entry, asked, held)


def check(facts: Facts, rule: Verdict) -> None:
    if not facts.log.is_drilled:
        return
    for member, entries in by_member(facts.log.of("get", "list", "hist", "pay", *CHOICES, *WRITES)).items():
        if any(grant["role"] == "none" for grant in facts.grants[member]):
            continue
        choices = [entry["t0"] for entry in entries if entry["k"] in CHOICES]
        holders: dict[int, _Holder] = defaultdict(lambda: _Holder(facts, rule))
        for entry in entries:
            if facts.in_one_era(entry, entry):
                later = choices[bisect.bisect(choices, entry["t0"]) :][:1]
                holders[facts.era(entry, entry["t0"])].take(entry, min(later, default=NEVER))
