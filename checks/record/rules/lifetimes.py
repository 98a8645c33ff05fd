"""From when each object under retention may be gone, given the rules and the runs of `cluster expire`."""

from collections import defaultdict
from typing import NamedTuple

from record import Json
from rules.log import NEVER, Log

# Commands read the nodes' clocks over the network.
SLACK_SECONDS = 0.3


class Run(NamedTuple):
    """One `cluster expire` in one space, with the most that any rule which it may have gone by allows."""

    entry: Json
    keep: float
    even_if_edited: bool


class Lifetimes:
    def __init__(self, log: Log) -> None:
        self.rules: dict[int, list[Json]] = defaultdict(list)
        self.runs: dict[int, list[Run]] = defaultdict(list)
        # For each object, a time before which its `keep` does not begin.
        self._counts_from: dict[str, float] = defaultdict(float)
        self._first_chance: dict[str, float] = {}
        for rule in log.of("retain"):
            if abs(rule["skew"]) < 60:
                self.rules[rule["s"]].append(rule)
        for space, rules in self.rules.items():
            for entry in log.of("expire"):
                if standing := [rule for rule in log.in_force(rules, entry["t0"], entry["t1"]) if rule["keep"]]:
                    keep, is_firm = min(it["keep"] for it in standing), any(it["even_if_edited"] for it in standing)
                    self.runs[space].append(Run(entry, keep, is_firm))

    def note_birth(self, object_id: str, time: float) -> None:
        self._counts_from[object_id] = max(self._counts_from[object_id], time)

    def note_expires(self, object_id: str, entry: Json, expires_ms: int) -> None:
        """The device may go by any rule so far."""
        keep = max(rule["keep"] or 0 for rule in self.rules[entry["s"]] if rule["t0"] < entry["t1"])
        self.note_birth(object_id, expires_ms / 1000 - keep)

    def chances(self, object_id: str, space: int) -> list[Run]:
        """The runs for which the object may have been old enough."""
        start = self._counts_from[object_id] - SLACK_SECONDS
        return [run for run in self.runs[space] if start + run.keep <= run.entry["t1"]]

    def first_chance(self, object_id: str, space: int) -> float:
        if object_id not in self._first_chance:
            runs = self.chances(object_id, space)
            self._first_chance[object_id] = runs[0].entry["t0"] if runs else NEVER
        return self._first_chance[object_id]
