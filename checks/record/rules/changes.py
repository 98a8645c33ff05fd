"""Every change that a history has shown. A set of one object's changes is a *mask*, with one bit for each."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from record import Json, sha
from rules.log import Log, writes_of

EMPTY = sha(b"")


class Change(NamedTuple):
    object_id: str
    parents: tuple[str, ...]
    # The device's name. A root has none.
    author: str
    kind: str
    time_ms: int
    operation: str | None
    size: int


class Changes:
    def __init__(self, log: Log) -> None:
        self._names = {device["id"]: device["d"] for device in log.of("device")}
        self.skew: dict[str, int] = {device["d"]: device["skew"] for device in log.of("device")}
        self.all: dict[str, Change] = {}
        self.of: dict[str, list[str]] = defaultdict(list)
        self.bit: dict[str, int] = {}
        # The mask of each change and all that it follows.
        self.past: dict[str, int] = {}
        self.payload: dict[str, Any] = {}
        for entry in log.ok("hist"):
            for item in entry["r"]["changes"]:
                self._add(entry["q"]["o"], item)
        for ids in self.of.values():
            self._link(ids)
        for entry in log.ok("pay"):
            if entry["r"] != EMPTY:
                self.payload.setdefault(entry["q"]["c"], entry["r"])
        # The load does not read long batches back.
        for entry in log.ok("batch"):
            if len(entry["q"]["items"]) > 12:
                for item, write in zip(entry["q"]["items"], writes_of(entry), strict=False):
                    self.payload.setdefault(write["change"], item.get("bytes", item.get("patch")))

    def parse(self, object_id: str, item: Json) -> Change:
        author = self._names.get(item["author"], "") if item["parents"] else ""
        parents = tuple(item["parents"])
        return Change(object_id, parents, author, item["kind"], item["time_ms"], item.get("operation"), item["size"])

    def _add(self, object_id: str, item: Json) -> None:
        if item["id"] not in self.all:
            self.all[item["id"]] = self.parse(object_id, item)
            self.bit[item["id"]] = 1 << len(self.of[object_id])
            self.of[object_id].append(item["id"])

    def _link(self, waiting: list[str]) -> None:
        while waiting:
            for change in waiting:
                if (mask := self.mask(self.all[change].parents)) is not None:
                    self.past[change] = mask | self.bit[change]
            rest = [change for change in waiting if change not in self.past]
            waiting = rest if len(rest) < len(waiting) else []

    def mask(self, heads: Iterable[str]) -> int | None:
        """All that the heads cover, or None if the record lacks a part of that."""
        mask = 0
        for head in heads:
            if head not in self.past:
                return None
            mask |= self.past[head]
        return mask

    def followed_by(self, change: str) -> set[str]:
        """Its parents. An edit follows more heads than it can name through empty patches, which are looked through."""
        followed = set()
        for parent in self.all[change].parents:
            facts = self.all.get(parent)
            is_join = (
                facts and (facts.kind, facts.size, facts.operation) == ("patch", 0, None) and len(facts.parents) > 1
            )
            followed |= self.followed_by(parent) if is_join else {parent}
        return followed

    def ids(self, object_id: str, mask: int) -> list[str]:
        return [change for change, digit in zip(self.of[object_id], f"{mask:b}"[::-1], strict=False) if digit == "1"]

    def made_at(self, change: str) -> float:
        """By the true clock."""
        return self.all[change].time_ms / 1000 - self.skew.get(self.all[change].author, 0)
