#!/usr/bin/env python3
"""Runs an instep-fleet command in which some nodes' core threads get a quarter of a processor while it plays.

Usage: slow-cores.py NODE,NODE,... instep-fleet run ...
       slow-cores.py all instep-fleet run ...

Each of those threads is tied to one of the last processors, beside three busy loops. That stands in for a slow or crowded
machine. The nodes' other threads keep to the remaining processors. With `all`, every processor gets two busy loops
and nothing is tied.
"""

import contextlib
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

BUSY_LOOPS = 3
BUSY_LOOPS_ON_ALL = 2


def tie_threads(fleet: int, processor_of: dict[int, int], others: set[int]) -> None:
    for children in Path(f"/proc/{fleet}/task").glob("*/children"):
        for child in children.read_text().split():
            node = re.search(r"--data=[^\0]*?(\d+)\0", Path(f"/proc/{child}/cmdline").read_text())
            if node and int(node[1]) in processor_of:
                for thread in Path(f"/proc/{child}/task").iterdir():
                    is_core = (thread / "comm").read_text().strip() == "instep-core"
                    os.sched_setaffinity(int(thread.name), {processor_of[int(node[1])]} if is_core else others)


def slow_down(fleet: subprocess.Popen[str], nodes: list[int], settled: threading.Event) -> None:
    processors = sorted(os.sched_getaffinity(0))
    processor_of = dict(zip(nodes, processors[len(processors) - len(nodes) :], strict=True))
    crowded = list(processor_of.values()) * BUSY_LOOPS or processors * BUSY_LOOPS_ON_ALL
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in crowded]
    try:
        for loop, processor in zip(loops, crowded, strict=True):
            os.sched_setaffinity(loop.pid, {processor})
        while fleet.poll() is None and not settled.is_set():
            # Nodes and threads come and go.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                tie_threads(fleet.pid, processor_of, set(processors[: -len(nodes)]))
            time.sleep(0.5)
    finally:
        for loop in loops:
            loop.kill()


def main() -> None:
    match sys.argv[1:]:
        case ["all", *command] if command:
            slowed = []
        case [nodes, *command] if command and re.fullmatch(r"\d+(,\d+)*", nodes):
            slowed = sorted({int(node) for node in nodes.split(",")})
        case _:
            sys.exit(__doc__)
    if len(slowed) >= len(os.sched_getaffinity(0)):
        sys.exit("it takes a processor for each slowed node, and more for all else")
    settled = threading.Event()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as fleet:
        for line in fleet.stderr or []:
            print(line, end="", file=sys.stderr, flush=True)
            if line.startswith("playing for"):
                threading.Thread(target=slow_down, args=(fleet, slowed, settled)).start()
            elif line.startswith("settling"):
                settled.set()
    sys.exit(fleet.returncode)


main()
