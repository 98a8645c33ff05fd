"""What the record says of one space, with its own account of ancestry and of merged values."""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from record import Entry

AUDITOR = "auditor"
AFTER_RESTORE = "after-restore"
AFTER_LOSS = "after-loss"
AFTER_REBUILD = "after-rebuild"
RETIRED = "retired"
LATECOMER = "latecomer"


@dataclass(frozen=True)
class Change:
    """`past` has one bit for the change itself and one for each of its ancestors."""

    object: str
    parents: list[str]
    author: str
    past: int


def merge_patch(target: Any, patch: Any) -> Any:
    """RFC 7396."""
    if not isinstance(patch, dict):
        return patch
    merged = dict(target) if isinstance(target, dict) else {}
    for key, value in patch.items():
        if value is None:
            merged.pop(key, None)
        else:
            merged[key] = merge_patch(merged.get(key), value)
    return merged


def shown(entry: Entry) -> list[dict[str, Any]]:
    """The objects, with their types, states and heads, that an answer showed."""
    if not entry.ok or entry.op not in ("read", "list"):
        return []
    return [entry.answer] if entry.op == "read" else list(entry.answer)


class History:
    """`changes` and `payloads` are what the auditor found in the cluster at the end.

    `entries` stop where the whole cluster is restored, since most promises end there. What 0.5.0 did not
    promise is judged from `upgraded` on.
    """

    def __init__(self, entries: list[Entry], space: str) -> None:
        ours = sorted((e for e in entries if e.space in (space, "")), key=lambda e: e.start)
        restored = next((place for place, entry in enumerate(ours) if entry.op == "restore_cluster"), len(ours))
        self.entries, self.after_restore = ours[:restored], ours[restored:]
        self.types = {item["id"]: item["type"] for entry in self.of("list", AUDITOR) for item in shown(entry)}
        self.grants = {e.who: e.asked for e in self.of("grant")}
        self.revoked = {e.who: e.end for e in self.of("revoke")}
        self.regranted = {who: again.start for who in self.revoked for again in self.of("grant", who)[1:]}
        self.upgraded = max((e.end for e in self.of("upgrade") if e.asked["earlier"] < "0.6"), default=0)
        self.writes = {e.answer["change"]: e for e in self.of("write") if e.ok}
        self.attempts = {e.asked["payload"]: e for e in self.of("write") if e.asked["payload"]}
        self.payloads = {e.asked["change"]: e.answer for e in self.of("payload", AUDITOR) if e.ok}
        self.changes: dict[str, Change] = {}
        self.trees: dict[str, list[str]] = {}
        # The empty changes through which an edit follows more heads than it can name.
        self.joins: set[str] = set()
        for entry in self.of("history", AUDITOR):
            for place, change in enumerate(entry.answer if entry.ok else []):
                past = self.past(change["parents"]) | 1 << place
                self.changes[change["id"]] = Change(entry.asked["object"], change["parents"], change["author"], past)
                self.trees.setdefault(entry.asked["object"], []).append(change["id"])
                if (change["kind"], change["size"]) == ("patch", 0) and change["id"] not in self.writes:
                    self.joins.add(change["id"])
        # The changes of each batch, with None for one that the cluster lacks.
        self.batches: dict[str, list[str | None]] = defaultdict(list)
        kept = {payload: change for change, payload in self.payloads.items()}
        for write in self.of("write"):
            if "batch" in write.asked and write.start > self.upgraded:
                self.batches[write.asked["batch"]].append(kept.get(write.asked["payload"]))

    def of(self, op: str, who: str | None = None) -> list[Entry]:
        return [entry for entry in self.entries if entry.op == op and who in (None, entry.who)]

    def payloads_found_by(self, witness: str) -> dict[str, str]:
        """After the restore."""
        return {e.asked["change"]: e.answer for e in self.after_restore if (e.who, e.op) == (witness, "payload")}

    def members(self) -> list[str]:
        return [who for who in self.grants if who not in self.revoked]

    def is_by(self, change: str, who: str) -> bool:
        return change in self.changes and self.changes[change].author == self.grants[who]["id"]

    def follows(self, change: str) -> list[str]:
        """Its parents, with those of a join in that join's place."""
        parents = self.changes[change].parents
        return sorted(
            name for parent in parents for name in (self.follows(parent) if parent in self.joins else [parent])
        )

    def past(self, heads: Iterable[str]) -> int:
        bits = 0
        for head in heads:
            bits |= self.changes[head].past if head in self.changes else 0
        return bits

    def names(self, target: str, bits: int) -> list[str]:
        return [change for place, change in enumerate(self.trees.get(target, [])) if bits >> place & 1]

    def heads(self, target: str) -> list[str]:
        tree = self.trees[target]
        return sorted(set(tree).difference(*(self.changes[change].parents for change in tree)))

    def value(self, target: str, heads: list[str]) -> tuple[bool, Any]:
        """Whether it is deleted, and the patches replayed parents first and otherwise by id."""
        waiting: dict[str, int] = {}
        children = defaultdict(list)
        for change in self.names(target, self.past(heads)):
            waiting[change] = len(self.changes[change].parents)
            for parent in self.changes[change].parents:
                children[parent].append(change)
        ready, deleted, value = [target], False, None
        while ready:
            change = heapq.heappop(ready)
            attempt = self.attempts.get(self.payloads.get(change))
            deleted |= change != target and change not in self.joins and attempt is None
            if attempt and "patch" in attempt.asked:
                value = merge_patch(value, attempt.asked["patch"])
            for child in children[change]:
                waiting[child] -= 1
                if waiting[child] == 0:
                    heapq.heappush(ready, child)
        return deleted, value
