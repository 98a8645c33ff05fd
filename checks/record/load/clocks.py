"""Clocks that are wrong by a fixed number of seconds, through libfaketime."""

from pathlib import Path
from random import Random


def environment(skew: int) -> dict[str, str]:
    if not skew:
        return {}
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return {"LD_PRELOAD": str(library), "FAKETIME": f"{skew:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def of_a_device(dice: Random) -> int:
    return dice.choice([0, 0, -3600, -10, 20, 3600])


def of_a_node(dice: Random) -> int:
    return dice.choice([-300, -30, 30, 300])


def of_a_command(dice: Random) -> int:
    return dice.choice([0, 0, 0, 0, -3600, -40, 40, 3600])
