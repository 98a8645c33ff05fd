"""The list of falsifications, and what they are made with."""

import copy
from collections.abc import Callable, Iterable
from typing import TypeVar

from record import FRESH, Json
from rules.facts import Facts

T = TypeVar("T")
Lie = Callable[[Facts], None]
LIES: dict[str, tuple[str, Lie]] = {}


def breaks(*starts: str) -> Callable[[Lie], Lie]:
    def register(lie: Lie) -> Lie:
        LIES.update({f"{start}: {lie.__name__}": (start, lie) for start in starts})
        return lie

    return register


def middle(items: Iterable[T]) -> T:
    listed = list(items)
    return listed[len(listed) // 2]


def during(facts: Facts, kind: str) -> list[Json]:
    return [entry for entry in facts.log.ok(kind) if entry["t0"] < facts.log.final]


def of_fresh(facts: Facts, kind: str) -> list[Json]:
    return [entry for entry in facts.log.ok(kind) if entry["d"] == FRESH]


def again(facts: Facts, entry: Json, **fields: object) -> None:
    """Repeats an entry at the very end."""
    time = facts.log.entries[-1]["t0"]
    facts.log.entries.append(copy.deepcopy(entry) | {"t0": time, "t1": time} | fields)
