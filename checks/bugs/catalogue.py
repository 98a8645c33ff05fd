"""All cases by name."""

import importlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from rig import Rig

HERE = Path(__file__).parent
# Whether the symptom showed, and what was seen. An exception is never a symptom, but a failed set-up.
Seen = tuple[bool, str]
Story = Callable[[Rig], Seen]


@dataclass(frozen=True)
class Case:
    name: str
    story: Story
    # About how long it takes, so that the long ones can start first.
    seconds: int
    # It runs only when it is named in full, since it needs most of a large machine. None of those loses data.
    is_by_name: bool
    # It takes gigabytes, or its set-up has to win a race. So it is played after the others, with fewer beside it.
    needs_room: bool
    # Its bug shows only if fsyncs take time, so its data is not kept in memory.
    is_on_disk: bool


_cases: dict[str, Case] = {}


def case(
    seconds: int, is_by_name: bool = False, needs_room: bool = False, is_on_disk: bool = False
) -> Callable[[Story], Story]:
    def register(story: Story) -> Story:
        name = f"{story.__module__.removeprefix('cases.')}/{story.__name__}"
        _cases[name] = Case(name, story, seconds, is_by_name, needs_room, is_on_disk)
        return story

    return register


def all_cases() -> dict[str, Case]:
    for file in sorted(HERE.glob("cases/[a-z]*.py")):
        importlib.import_module(f"cases.{file.stem}")
    return _cases
