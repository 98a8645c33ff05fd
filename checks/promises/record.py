"""The record of a run: every request, answer and fault, with when it began and ended."""

import json
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Any

NO_ANSWER = 0
OK = 200


def to_json(value: Any) -> bytes:
    """Writes a `Decimal` as a number with all its digits."""
    return re.sub(r'"<number (.*?)>"', r"\1", json.dumps(value, default=lambda number: f"<number {number}>")).encode()


def from_json(text: bytes) -> Any:
    """Rounds nothing."""
    return json.loads(text or "null", parse_float=Decimal)


@dataclass(frozen=True)
class Entry:
    """One thing that was done. `status` is HTTP's; commands and faults use the nearest one."""

    who: str
    space: str
    op: str
    start: float
    end: float
    status: int = OK
    asked: dict[str, Any] = field(default_factory=dict)
    answer: Any = None

    @property
    def ok(self) -> bool:
        return self.status in (200, 202)

    def __str__(self) -> str:
        when = f"{self.start:.3f}..{self.end:.3f}"
        return f"[{when} {self.who} {self.op} {self.asked} -> {self.status} {self.answer!s:.500}]"


def save(entries: Iterable[Entry], path: Path) -> None:
    with path.open("wb") as file:
        file.writelines(to_json(vars(entry)) + b"\n" for entry in entries)


def load(path: Path) -> list[Entry]:
    with path.open("rb") as file:
        return [Entry(**e | {"start": float(e["start"]), "end": float(e["end"])}) for e in map(from_json, file)]
