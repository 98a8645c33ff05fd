#!/usr/bin/env python3
"""Records what a machine does while a part of a run lasts, so that a slow moment can be explained afterwards.

`seconds.jsonl.gz` has a line for each second, with the running totals that have changed: the machine's, those of the
nodes' threads by name, and the nodes' metrics. `stacks.gz` counts the stacks that were sampled in each five seconds.
"""

import argparse
import contextlib
import gzip
import json
import re
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SAMPLES_PER_S = 49
BUCKET_S = 5


def read_machine() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    totals = {f"cpu {state}": int(count) / 100 for state, count in zip(CPU_STATES, ticks, strict=True)}
    for name, kib in re.findall(r"^(MemAvailable|Dirty): +(\d+)", Path("/proc/meminfo").read_text(), re.MULTILINE):
        totals[f"{name} MiB"] = int(kib) // 1024
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return totals | {name: int(counts[names.index(name)]) for name in ["CurrEstab", "OutSegs", "RetransSegs"]}


def read_node(process: Path, http: str) -> dict[str, float]:
    nanoseconds: Counter[str] = Counter()
    for thread in process.glob("task/*"):
        name = (thread / "comm").read_text().strip().rstrip("-0123456789")
        ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
        nanoseconds.update({f"ran {name}": ran, f"waited {name}": waited})
    totals = {name: round(count / 1e9, 3) for name, count in nanoseconds.items()}
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(f"http://{http}/metrics", timeout=0.8) as metrics:
        for name, value in re.findall(r"^instep_(.+) (\S+)$", metrics.read().decode(), re.MULTILINE):
            totals[name] = float(value)
    return totals


def read(part: Path) -> dict[str, float]:
    totals = read_machine()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_child = (process / "stat").read_text().rpartition(")")[2].split()[1] == part.name
            if is_child and (http := re.search("--http=([^\0]+)", (process / "cmdline").read_text())):
                totals |= read_node(process, http[1])
    return totals


def profile(folder: Path, start: float, seconds: int) -> None:
    data, zero = folder / "perf.data", time.monotonic() + start - time.time()
    record = ["perf", "record", "-qagN", "-e", "cpu-clock", "-k", "monotonic", "-F", str(SAMPLES_PER_S)]
    subprocess.run([*record, "-o", data, "sleep", str(start + seconds - time.time())], check=True)
    script = ["nice", "perf", "script", "--no-inline", "-F", "comm,time,ip,sym", "-i", str(data)]
    stacks: Counter[str] = Counter()
    for sample in subprocess.run(script, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        head, *frames = sample.strip().split("\n")
        if found := re.match(r"(.*?) +([\d.]+):", head):
            at = int((float(found[2]) - zero) // BUCKET_S * BUCKET_S)
            names = [frame.strip().partition(" ")[2] for frame in reversed(frames)]
            stacks["\t".join([str(at), found[1], *names])] += 1
    data.unlink()
    with gzip.open(folder / "stacks.gz", "wt") as file:
        file.writelines(f"{count}\t{stack}\n" for stack, count in sorted(stacks.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", type=int, help="the process of a part that runs at most one node")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--start", type=float, default=time.time(), help="times count from this, in seconds since 1970")
    parser.add_argument("--profile-s", type=int, default=0, help="samples stacks with perf until so long after that")
    options = parser.parse_args()
    if options.profile_s:
        threading.Thread(target=profile, args=[options.folder, options.start, options.profile_s]).start()
    part = Path("/proc", str(options.part))
    before: dict[str, float] = {}
    with gzip.open(options.folder / "seconds.jsonl.gz", "wt") as file:
        while part.exists():
            now = {"at_s": round(time.time() - options.start, 2)} | read(part)
            changed = {name: value for name, value in now.items() if before.get(name) != value}
            print(json.dumps(changed), file=file, flush=True)
            before |= now
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
