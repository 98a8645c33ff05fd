#!/usr/bin/env python3
"""Measures how a node's costs depend on the size of its cluster, and prints one line for each figure.

It needs a quiet machine of about 32 cores, and this build:

    cargo build --release --workspace --bin instep --bin instep-fleet --example steady

The rows:
    change    a change in a small space on nine nodes, and the wait for its save (70 s)
    flat      the same load for each node on 3 nodes and on 30, side by side (75 s)
    capacity  all that 30 nodes can save as one cluster, and as ten clusters of three (40 s)
    idle      how soon 300 nodes are ready, and what each then costs (20 s)
"""

import argparse
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from local_site import cpu_seconds

ROOT = Path(__file__).resolve().parent.parent
IDLE_NODES = 300
IDLE_SECONDS = 10
READY_WITHIN_SECONDS = 60


def play(programs: Path, scratch: str, *words: str | Path) -> subprocess.Popen[str]:
    command = [sys.executable, ROOT / "tools/cost-of-a-change.py", "--programs", programs, "--scratch", scratch]
    return subprocess.Popen([*map(str, command), *words], stdout=subprocess.PIPE, text=True)


def output_of(process: subprocess.Popen[str]) -> str:
    output = process.communicate()[0]
    if process.returncode != 0:
        raise SystemExit(f"the run does not count:\n{output}")
    return output


def figure(pattern: str, output: str) -> float:
    if found := re.search(pattern, output):
        return float(found[1])
    raise SystemExit(f"nothing matches {pattern!r} in:\n{output}")


def change(programs: Path, scratch: str) -> None:
    print(output_of(play(programs, scratch, "--times", "3")), end="")


def flat(programs: Path, scratch: str) -> None:
    runs = [play(programs, scratch, ROOT / f"workloads/flat-{nodes}.toml") for nodes in (3, 30)]
    outputs = [output_of(run) for run in runs]
    few, many = (figure(r"each change: (\d+) µs", output) for output in outputs)
    busy = figure(r"machine (\d+)%", outputs[1])
    print(f"flat: {few:.0f} µs on 3 nodes, {many:.0f} on 30, ratio {many / few:.2f}, machine {busy:.0f}% busy")


def capacity(programs: Path, scratch: str) -> None:
    def changes_per_second(clusters: int) -> float:
        command = [str(programs / "examples/steady"), "full", "8", "30", str(clusters)]
        run = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": scratch})
        return figure(r"(\d+) changes/s", output_of(run))

    one, ten = changes_per_second(1), changes_per_second(10)
    print(f"capacity: {one:.0f} changes/s as one cluster, {ten:.0f} as ten, ratio {one / ten:.2f}")


def idle(programs: Path, scratch: str) -> None:
    with ExitStack() as ends:
        work = ends.enter_context(tempfile.TemporaryDirectory(dir=scratch))
        addresses, https = ([reserve_address(ends) for _ in range(IDLE_NODES)] for _ in range(2))
        places = [f"--node={address}@zone-{number % 3}" for number, address in enumerate(addresses)]
        subprocess.run(
            [programs / "instep", "cluster", "init", "c", *places], cwd=work, check=True, capture_output=True
        )
        began, nodes = time.monotonic(), []
        for number, http in enumerate(https):
            words = ["node", "run", "--cluster=c/cluster.toml", f"--key=c/node-{number}.key", f"--data={number}"]
            words += [f"--http={http}", "--threads=1", "--log=error"]
            nodes.append(ends.enter_context(subprocess.Popen([programs / "instep", *words], cwd=work)))
            ends.callback(nodes[-1].kill)
        for http in https:
            await_ready(http, began + READY_WITHIN_SECONDS)
        ready = time.monotonic() - began
        time.sleep(IDLE_SECONDS / 2)
        before = sum(map(cpu_seconds, nodes))
        time.sleep(IDLE_SECONDS)
        cores = (sum(map(cpu_seconds, nodes)) - before) / IDLE_SECONDS / IDLE_NODES
        print(f"idle: {IDLE_NODES} nodes ready after {ready:.1f} s, then {cores:.4f} cores each")


def reserve_address(ends: ExitStack) -> str:
    """A free port that a node can listen on, and that no other node's dial takes meanwhile."""
    holder = ends.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"


def await_ready(http: str, deadline: float) -> None:
    direct = urllib.request.OpenerDirector()
    direct.add_handler(urllib.request.HTTPHandler())
    while time.monotonic() < deadline:
        with suppress(OSError), direct.open(f"http://{http}/readyz", timeout=READY_WITHIN_SECONDS) as answer:
            if answer.status == 200:
                return
        time.sleep(0.05)
    raise SystemExit(f"the node at {http} is not ready after {READY_WITHIN_SECONDS} s")


ROWS = {"change": change, "flat": flat, "capacity": capacity, "idle": idle}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", help="[default: all]")
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release", help="has the built programs")
    parser.add_argument("--scratch", default="/var/tmp", help="is on the disk to be measured")
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"there is no row {unknown.pop()}")
    for row in options.rows or ROWS:
        ROWS[row](options.programs.resolve(), options.scratch)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
