"""What a device keeps and lets an app write, given its selection and its pins."""

from dataclasses import dataclass, field
from enum import Enum, auto

from record import FRESH, Json
from rules.facts import Facts
from rules.log import WRITES, writes_of
from rules.verdict import Verdict


class Pinned(Enum):
    NO = auto()
    PERHAPS = auto()
    YES = auto()


@dataclass
class Choice:
    """What one device has chosen in one space and era."""

    # Empty while it is not known.
    selection: Json = field(default_factory=dict)
    pins: dict[str, Pinned] = field(default_factory=dict)
    may_have_pinned_names: bool = False

    def skips(self, kind: str) -> bool:
        return bool(self.selection) and self.selection["types"] != "all" and kind not in self.selection["types"]

    def may_create(self, kind: str) -> bool:
        return not self.skips(kind) or kind in self.selection.get("on_demand", ())

    def follow_write(self, facts: Facts, entry: Json) -> None:
        """In 0.10.0, a put of a pending object of an on-demand type pins it."""
        if facts.runs(entry, "0.10.0") and any("name" in item for item in entry["q"]["items"]):
            self.may_have_pinned_names = True

    def pinned(self, item: Json, otherwise: Pinned) -> Pinned:
        pinned = self.pins.get(item["id"], otherwise)
        is_in_doubt = pinned == Pinned.NO and self.may_have_pinned_names and item["type"] == "cust"
        return Pinned.PERHAPS if is_in_doubt else pinned

    def follow(self, entry: Json) -> None:
        object_id, has_worked = entry["q"].get("o"), entry["st"] == 200
        if entry["k"] == "select":
            self.selection = entry["q"] if has_worked else {}
        elif entry["k"] == "unpin":
            self.pins[object_id] = Pinned.NO if has_worked else Pinned.PERHAPS
        elif has_worked and (entry["k"] == "pin" or self.skips(entry["r"]["type"])):
            self.pins[object_id] = Pinned.YES
        elif self.pins.get(object_id) != Pinned.YES:
            self.pins[object_id] = Pinned.PERHAPS


def _check_write(facts: Facts, rule: Verdict, choice: Choice, entry: Json) -> None:
    items = entry["q"]["items"]
    if entry["st"] < 300:
        if any(facts.wrote.get(write["change"]) is entry for write in writes_of(entry)):
            rule("B5 writes to unselected types fail", all(choice.may_create(item["t"]) for item in items), entry)
    elif entry["r"]["error"] == "type_not_selected":
        has_cause = any(
            choice.skips(it["t"]) if {"o", "name"} & it.keys() else not choice.may_create(it["t"]) for it in items
        )
        rule("D31 selected types can be written, on-demand ones created", has_cause, entry, entry["r"])


def _check_list(facts: Facts, rule: Verdict, choice: Choice, entry: Json) -> None:
    unless_named = Pinned.PERHAPS if facts.era(entry, entry["t0"]) else Pinned.NO
    for item in entry["r"]["objects"]:
        is_skipped, pinned = item["state"] == "skipped", choice.pinned(item, unless_named)
        if not choice.skips(entry["q"]["type"]):
            rule("B4 D4 a selected object is present or pending", not is_skipped, entry, item)
        elif pinned == Pinned.YES:
            if not any(it in facts.refusals or it in facts.shaky for it in facts.changes.of[item["id"]][1:]):
                rule("D7 D35 a pinned or fetched object is kept", not is_skipped, entry, item)
        elif pinned == Pinned.NO and entry["q"].get("last"):
            rule("D6 D32 an unpinned object of a skipped type is let go", is_skipped, entry, item)


def check(facts: Facts, rule: Verdict) -> None:
    choices: dict[tuple[str, int, int], Choice] = {}
    for entry in facts.log.of("select", "pin", "unpin", "fetch", "list", *WRITES) if facts.has_one_thread() else []:
        choice = choices.setdefault((entry["d"], entry["s"], facts.era(entry, entry["t0"])), Choice())
        if entry["k"] in WRITES:
            choice.follow_write(facts, entry)
        if entry["k"] not in ("list", *WRITES):
            choice.follow(entry)
        elif entry["d"] == FRESH or not choice.selection or not entry["st"] or not facts.in_one_era(entry, entry):
            continue
        elif entry["k"] != "list":
            if "key" not in entry["q"]:
                _check_write(facts, rule, choice, entry)
        elif entry["st"] == 200 and entry["q"].keys() & {"app", "last"}:
            _check_list(facts, rule, choice, entry)
