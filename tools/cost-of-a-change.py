#!/usr/bin/env python3
"""Plays a workload, and prints what the nodes spent on each change in its last third, and how long saves took.

By then the devices' spare connections have closed. A full machine makes nodes batch, and so look cheaper: compare
versions side by side, on one that is under 60% busy.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
METRICS = {"saved_changes": "changes", "peer_messages": "peer messages", "log_syncs": "fsyncs of the log"}


def scaled(workload: str, times: int) -> str:
    """The same load for each node, on so many times the nodes."""

    def multiplied(text: str, keys: str, factor: float) -> str:
        return re.sub(rf"\b({keys}) = ([\d.]+)", lambda it: f"{it[1]} = {float(it[2]) * factor:g}", text)

    if uneven := re.search(r"count = (\d+)\nfalloff = ([\d.]+)", workload):
        shares = [k ** -float(uneven[2]) for k in range(1, int(uneven[1]) * times + 1)]
        workload = multiplied(workload, "changes_per_s", times * sum(shares[: int(uneven[1])]) / sum(shares))
    return multiplied(workload, "nodes|count|light", times)


def nodes_of(fleet: int) -> dict[Path, str]:
    """Each node's folder in /proc, with the address of its metrics."""
    nodes = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_child = f"PPid:\t{fleet}\n" in (process / "status").read_text()
            if is_child and (http := re.search("--http=([^\0]+)", (process / "cmdline").read_text())):
                nodes[process] = http[1]
    return nodes


def read(nodes: dict[Path, str]) -> Counter[tuple[str, Path]]:
    """The running totals, each by its name and by the process or thread that it is of."""
    totals: Counter[tuple[str, Path]] = Counter()
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for process, http in nodes.items():
        ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        totals["µs", process] = sum(map(int, ticks)) * 1_000_000 // os.sysconf("SC_CLK_TCK")
        metrics = direct.open(f"http://{http}/metrics").read().decode()
        for name, count in re.findall(r"^instep_(\w+)_total (\d+)$", metrics, re.MULTILINE):
            totals[METRICS.get(name, name), process] = int(count)
        for thread in process.glob("task/*"):
            with contextlib.suppress(OSError):
                status = dict(line.split(":", 1) for line in (thread / "status").read_text().splitlines())
                name, sleeps = status["Name"].strip(), int(status["voluntary_ctxt_switches"])
                totals["wake-ups", thread] = totals[f"{name} wake-ups", thread] = sleeps
                totals[f"{name} µs", thread] = int((thread / "schedstat").read_text().split()[0]) // 1000
    machine = Path("/proc/stat")
    times = [int(count) for count in machine.read_text().split()[1:9]]
    totals["all", machine] = sum(times)
    totals["idle", machine] = sum(times[3:5])
    return totals


def measure(nodes: dict[Path, str], seconds: float) -> None:
    began, before = time.monotonic(), read(nodes)
    time.sleep(max(0, began + seconds - time.monotonic()))
    spent: Counter[str] = Counter()
    for (name, _), count in (read(nodes) - before).items():
        spent[name] += count
    changes, cores = spent["changes"], spent["µs"] / 1e6 / seconds / len(nodes)
    busy = 1 - spent["idle"] / spent["all"]
    print(f"{len(nodes)} nodes at {cores:.3f} cores each, {changes / seconds:.0f} changes/s, machine {busy:.0%} busy")
    if changes:
        counts = [name for name in ["peer messages", "wake-ups", "fsyncs of the log"] if name in spent]
        each = ", ".join(f"{spent[name] / changes:.2f} {name}" for name in counts)
        print(f"each change: {spent['µs'] / changes:.0f} µs, {each}")
        threads = sorted(name.removesuffix(" µs") for name in spent if re.fullmatch("instep-.* µs", name))
        shares = [f"{it} {spent[f'{it} µs'] / changes:.0f}/{spent[f'{it} wake-ups'] / changes:.1f}" for it in threads]
        print("µs/wake-ups by thread:", ", ".join(shares).replace("instep-", ""))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", type=Path, default=ROOT / "workloads/depots.toml")
    parser.add_argument("--times", type=int, default=1, help="multiplies its nodes, spaces, devices and changes")
    parser.add_argument("--seconds", type=int, default=60, help="the length of play")
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release", help="has instep and instep-fleet")
    parser.add_argument("--scratch", default="/var/tmp", help="is on the disk to be measured")
    options = parser.parse_args()
    workload = scaled(options.workload.read_text(), options.times)
    workload = re.sub(r"duration_s = \d+", f"duration_s = {options.seconds}", workload)
    workload = workload.replace('types_from = "', f'types_from = "{options.workload.resolve().parent}/')
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        Path(scratch, "workload.toml").write_text(workload)
        command = [options.programs.resolve() / "instep-fleet", "run", "workload.toml", "--summary"]
        command += ["--dir", scratch, "--report", "report.json", "--seed", str(os.getpid())]
        fleet = subprocess.Popen(command, cwd=scratch, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for line in fleet.stdout or []:
            if line.startswith("playing for"):
                time.sleep(options.seconds * 2 / 3 - 1)
                measure(nodes_of(fleet.pid), options.seconds / 3)
            elif re.match(r"error|VIOLATION|saved \d|(\w+ light_)?save_ms: n [1-9]|content_lag_ms: n [1-9]", line):
                print(line, end="")
        return fleet.wait()


if __name__ == "__main__":
    sys.exit(main())
