#!/usr/bin/env python3
"""Runs an instep-fleet command in which some nodes get a quarter of their processors, until the replicas are read.

Usage: slow-cores.py NODE,NODE,... instep-fleet run ...
       slow-cores.py whole NODE,NODE,... instep-fleet run ...
       slow-cores.py all instep-fleet run ...

Those nodes' saving threads are each tied to one of the last processors, beside three busy loops. That stands in for a
slow or crowded machine. Their other threads keep to the remaining processors. With `whole`, their processes are instead
stopped for 15 ms of every 20, which undoes any `pause_node`. With `all`, every processor gets two busy loops.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

BUSY_LOOPS = 3
BUSY_LOOPS_ON_ALL = 2
RUNNING_S, STOPPED_S = 0.005, 0.015


def processes(fleet: int, nodes: list[int]) -> Iterator[tuple[int, int]]:
    """Each of the nodes that is running, with its process id."""
    for children in Path(f"/proc/{fleet}/task").glob("*/children"):
        # Nodes and threads come and go.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child in children.read_text().split():
                node = re.search(r"--data=[^\0]*?(\d+)\0", Path(f"/proc/{child}/cmdline").read_text())
                if node and int(node[1]) in nodes:
                    yield int(node[1]), int(child)


def tie_threads(fleet: int, processor_of: dict[int, int], others: set[int]) -> None:
    for node, process in processes(fleet, list(processor_of)):
        for thread in Path(f"/proc/{process}/task").iterdir():
            is_saving = (thread / "comm").read_text().strip() == "instep-saving"
            os.sched_setaffinity(int(thread.name), {processor_of[node]} if is_saving else others)


def interrupt(fleet: subprocess.Popen[str], nodes: list[int], settled: threading.Event) -> None:
    while fleet.poll() is None and not settled.is_set():
        running = [process for _, process in processes(fleet.pid, nodes)]
        for order, pause in [(signal.SIGSTOP, STOPPED_S), (signal.SIGCONT, RUNNING_S)] * 10:
            for process in running:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process, order)
            time.sleep(pause)


def slow_down(fleet: subprocess.Popen[str], nodes: list[int], settled: threading.Event) -> None:
    processors = sorted(os.sched_getaffinity(0))
    processor_of = dict(zip(nodes, processors[len(processors) - len(nodes) :], strict=True))
    crowded = list(processor_of.values()) * BUSY_LOOPS or processors * BUSY_LOOPS_ON_ALL
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in crowded]
    try:
        for loop, processor in zip(loops, crowded, strict=True):
            os.sched_setaffinity(loop.pid, {processor})
        while fleet.poll() is None and not settled.is_set():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                tie_threads(fleet.pid, processor_of, set(processors[: -len(nodes)]))
            time.sleep(0.5)
    finally:
        for loop in loops:
            loop.kill()


def main() -> None:
    is_whole = sys.argv[1:2] == ["whole"]
    match sys.argv[1 + is_whole :]:
        case ["all", *command] if command and not is_whole:
            slowed = []
        case [nodes, *command] if command and re.fullmatch(r"\d+(,\d+)*", nodes):
            slowed = sorted({int(node) for node in nodes.split(",")})
        case _:
            sys.exit(__doc__)
    if not is_whole and len(slowed) >= len(os.sched_getaffinity(0)):
        sys.exit("it takes a processor for each slowed node, and more for all else")
    settled = threading.Event()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as fleet:
        for line in fleet.stderr or []:
            print(line, end="", file=sys.stderr, flush=True)
            if line.startswith("playing for"):
                threading.Thread(target=interrupt if is_whole else slow_down, args=(fleet, slowed, settled)).start()
            elif line.startswith("settling"):
                settled.set()
    sys.exit(fleet.returncode)


main()
