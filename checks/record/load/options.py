"""What a run is to play. README.md says what each part is."""

import argparse
from dataclasses import dataclass
from pathlib import Path

USUAL = frozenset(
    "nodes losses devices restores rights erase expire maps scratch links bytes lulls timers old-edits".split()
)
FURTHER = frozenset(
    "refusals thin flicker storm full tight rot damage power disaster churn crowd long bulk "
    "keeps clocks admins interrupts hectic lost-cutoffs relays slow-copies aftermath follow "
    "sites bundles private".split()
)
# A part, and those that it switches off, since together they would lose more than is promised to be survived.
EXCLUDES = {"disaster": {"maps", "losses", "scratch", "private"}, "power": {"maps", "losses"}}
NUMBERS = {"seed": 1, "nodes": 3, "spaces": 1, "seconds": 90, "keep": 16, "lull": 25, "depots": 1, "largest_mb": 0}


def _parts(text: str) -> frozenset[str]:
    parts = frozenset(filter(None, text.split(",")))
    if unknown := parts - USUAL - FURTHER:
        raise argparse.ArgumentTypeError(f"no such part: {', '.join(unknown)}")
    return parts


def declare(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--instep", type=Path, default=Path("target/release/instep"))
    for name, default in NUMBERS.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    parser.add_argument("--drills", nargs="+", default=[], help="play these in turn, in place of the usual parts")
    parser.add_argument("--upgrade-from", type=Path, help="the earlier program that a run of drills begins with")
    parser.add_argument("--pause", type=float, default=0.02, help="seconds between an app's steps")
    parser.add_argument("--without", type=_parts, default="", help=", ".join(sorted(USUAL)))
    parser.add_argument("--with", dest="more", type=_parts, default="", help=", ".join(sorted(FURTHER)))


@dataclass(frozen=True)
class Options:
    out: Path
    instep: Path
    parts: frozenset[str]
    drills: list[str]
    upgrade_from: Path | None
    pause: float
    seed: int
    nodes: int
    spaces: int
    seconds: int
    keep: int
    # The mean number of seconds between two lulls.
    lull: int
    # In a run of drills, the spaces that have no apps. The n-th is filled with an n-th of `largest_mb`.
    depots: int
    largest_mb: int

    @staticmethod
    def of(given: argparse.Namespace) -> "Options":
        excluded = {other for part in given.more for other in EXCLUDES.get(part, ())}
        parts = ((frozenset({"drills"}) if given.drills else USUAL) | given.more) - given.without - excluded
        numbers = {name: getattr(given, name) for name in NUMBERS}
        earlier = given.upgrade_from and given.upgrade_from.resolve()
        return Options(
            given.out.resolve(), given.instep.resolve(), parts, given.drills, earlier, given.pause, **numbers
        )
