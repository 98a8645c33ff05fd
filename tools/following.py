#!/usr/bin/env python3
"""Measures a backup that follows three local nodes: what it costs saves, what a sudden end loses, and the files that it leaves.

cargo build --release -p instep --bin instep --example steady
tools/following.py [--spaces 2000] [--rate 5000] [--long 600]
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_site import LocalSite, cpu_seconds, folder_bytes, resident_bytes

MIB = 1 << 20


class Bench:
    def __init__(self, site: LocalSite, options: argparse.Namespace) -> None:
        self.site = site
        self.options = options
        self.backup = site.work / "backup"
        self.steady = [options.programs / "examples/steady", "c", str(options.spaces)]

    def load(self, seconds: float, *more: Path) -> subprocess.Popen[str]:
        line = [*self.steady, str(self.options.rate), str(seconds), *more]
        return subprocess.Popen(line, cwd=self.site.work, stdout=subprocess.PIPE, text=True)

    def follow(self) -> subprocess.Popen[bytes]:
        """Returns once the backup has caught up."""
        self.site.run("cluster", "status", "c", "--wait", "120")
        began = time.monotonic()
        follower = self.site.start("cluster", "backup", "c", str(self.backup), "--follow")
        while True:
            time.sleep(1)
            status = json.loads(self.site.run("cluster", "status", "c", "--json"))["backup"] or {}
            if (status.get("lag_seconds") or float("inf")) < min(2.0, time.monotonic() - began):
                return follower

    def time_saves(self, follower: subprocess.Popen[bytes] | None, seconds: float) -> None:
        processes = [*self.site.nodes, *([follower] if follower else [])]
        before = [cpu_seconds(process) for process in processes]
        waits = json.loads(self.load(seconds).communicate()[0])
        cores = [(cpu_seconds(process) - earlier) / seconds for process, earlier in zip(processes, before, strict=True)]
        print(
            f"{'followed' if follower else 'alone':8}: {waits['saved'] / seconds:.0f} saves/s, wait"
            f" {waits['median_ms']:.2f} ms, p99 {waits['p99_ms']:.2f}, p99.9 {waits['p999_ms']:.2f};"
            f" cores of a node {sum(cores[:3]) / 3:.3f}" + (f", of the backup {cores[3]:.3f}" if follower else "")
        )

    def compare_saves(self) -> None:
        for _ in range(3):
            self.time_saves(None, self.options.seconds)
            follower = self.follow()
            self.time_saves(follower, self.options.seconds)
            follower.kill()
            follower.wait()

    def destroy_at_random(self) -> None:
        """The backup is killed first, so that it gains nothing after the nodes' end."""
        losses = []
        for _ in range(self.options.ends):
            follower = self.follow()
            load = self.load(60, self.backup)
            time.sleep(random.uniform(4, 12))
            for process in [follower, *self.site.nodes]:
                process.kill()
            losses.append(json.loads(load.communicate()[0])["lost_s"])
            for number in range(3):
                self.site.kill_and_restart(number)
        print("seconds lost:", ", ".join(f"{loss:.2f}" for loss in sorted(losses)))

    def run_long(self) -> None:
        def count(folder: str) -> int:
            return len(list((self.backup / folder).glob("*")))

        follower = self.follow()
        time.sleep(12)
        idle_began, idle_cpu = received_bytes(), cpu_seconds(follower)
        time.sleep(10)
        idle_rate, idle_cores = (received_bytes() - idle_began) / 10, (cpu_seconds(follower) - idle_cpu) / 10
        print(f"idle: {idle_cores:.3f} cores; all traffic on loopback {idle_rate / 1000:.0f} kB/s")
        files, size, cpu = count("packs") + count("spares"), folder_bytes(self.backup), cpu_seconds(follower)
        seconds, most_memory, most_segments = self.options.long, 0, 0
        load = self.load(seconds, self.backup)
        while load.poll() is None:
            most_memory = max(most_memory, resident_bytes(follower))
            most_segments = max(most_segments, count("segments"))
            time.sleep(0.2)
        print(
            f"in {seconds} s: {count('packs') + count('spares') - files} more files, at most {most_segments} segments,"
            f" {(folder_bytes(self.backup) - size) / MIB:.0f} MiB more, at most {most_memory / MIB:.0f} MiB of memory,"
            f" {(cpu_seconds(follower) - cpu) / seconds:.3f} cores; {load.communicate()[0].strip()}"
        )


def received_bytes() -> int:
    """It counts other programs too, unless this runs in a network namespace of its own."""
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if line.strip().startswith("lo:"))
    return int(line.split()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", type=lambda path: Path(path).resolve(), default=Path("target/release").resolve())
    parser.add_argument("--spaces", type=int, default=2000)
    parser.add_argument("--rate", type=int, default=5000, help="changes a second")
    parser.add_argument("--seconds", type=int, default=15, help="the length of each run that times saves; 0 for none")
    parser.add_argument("--ends", type=int, default=10, help="how often everything is killed")
    parser.add_argument("--long", type=int, default=600, help="the length of the run that counts files; 0 for none")
    options = parser.parse_args()
    with ExitStack() as ends:
        work = Path(ends.enter_context(tempfile.TemporaryDirectory()))
        bench = Bench(LocalSite(str(options.programs / "instep"), work, ends), options)
        bench.site.run("cluster", "status", "c", "--wait", "30")
        subprocess.run(bench.steady, cwd=work, check=True)
        if options.seconds:
            bench.compare_saves()
        if options.ends:
            bench.destroy_at_random()
        if options.long:
            bench.run_long()


if __name__ == "__main__":
    main()
