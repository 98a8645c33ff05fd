#!/usr/bin/env python3
"""Says where the time of a report's returns went: into bytes, or into a link that stood idle.

It gives the least, the median and the p99 for each kind of return, and then the slowest ones with their connections.
"""

import argparse
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

Wait = dict[str, Any]

HANDSHAKE_BYTES = 2000
MEASURES: dict[str, Callable[[Wait], float]] = {
    "ms": lambda wait: wait["ms"],
    "kB": lambda wait: wait["received_bytes"] / 1000,
    "idle": lambda wait: wait["idle_ms"] or 0,
}


def streams(wait: Wait) -> list[dict[str, Any]]:
    return [visit for visit in wait["visits"] if sum(visit["bytes_by_second"]) > HANDSHAKE_BYTES]


def spread(values: list[float]) -> str:
    values = sorted(values)
    return "/".join(f"{values[int(share * len(values))]:.0f}" for share in (0, 0.5, 0.99))


def describe(wait: Wait) -> str:
    kind = "light" if wait["light"] else wait["group"]
    measures = " ".join(f"{of(wait):.0f} {name}" for name, of in MEASURES.items())
    pauses = " ".join(f"{start:.0f}+{end - start:.0f}" for start, end in wait["pauses_ms"][:4])
    nodes = " ".join(f"n{it['node']}:{sum(it['bytes_by_second']) // 1000}" for it in streams(wait))
    return f"{kind} at {wait['at_s']:.1f}: {measures}, pauses {pauses}, {nodes}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="from instep-fleet run")
    parser.add_argument("--slowest", type=int, default=8, help="how many returns to list")
    arguments = parser.parse_args()
    waits = sorted(json.loads(arguments.report.read_text())["returns"], key=lambda wait: -wait["ms"])
    light = [wait for wait in waits if wait["light"]]
    kinds = {
        "light, one node": [wait for wait in light if len(streams(wait)) < 2],
        "light, several": [wait for wait in light if len(streams(wait)) >= 2],
        "real": [wait for wait in waits if not wait["light"]],
        "slowest 2%": waits[: len(waits) // 50],
    }
    for kind, some in kinds.items():
        if some:
            print(f"{kind}: n {len(some)}", *(f"{name} {spread([*map(of, some)])}" for name, of in MEASURES.items()))
    for wait in waits[: arguments.slowest]:
        print(describe(wait))


if __name__ == "__main__":
    main()
