#!/usr/bin/env python3
"""Writes at a constant rate under retention, with `cluster expire` and `cluster backup` on timers. It prints each keep's
peaks of disk and memory, and fails if one of the last keep is over 5% above that of the third.

The tablet selects readings and photos, with a table of the readings, and skips the logs. Another visits once in each keep.
At the end both must list just what the writer does: every object that is younger than the keep, and none of twice that age.

The tablet's log of changed objects grows to a million ids. With less than the usual rate and keep, it is not full in time.
"""

import argparse
import base64
import itertools
import os
import random
import tempfile
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_site import LocalSite, folder_bytes, resident_bytes
from running_device import RunningDevice

BATCHES_PER_S = 10
PHOTO_BYTES = 50_000
GROWTH = 1.05


class Soak:
    def __init__(self, site: LocalSite, options: argparse.Namespace) -> None:
        self.site = site
        self.options = options
        self.space = site.run("space", "create", "depot", *site.access)
        for name in ("reading", "log", "photo"):
            site.run("space", "retain", "depot", f"--type={name}", f"--keep={options.keep}s", "--yes", *site.access)
        for device, types in {"writer": (), "tablet": ("reading", "photo"), "visitor": ("reading",)}.items():
            site.enrol(device, "depot", *types)
            site.run("sync", "-d", device)
        site.run("table", "reading", "-d", "tablet")
        self.writer = RunningDevice(site, "writer", self.space)
        self.tablet = RunningDevice(site, "tablet", self.space)
        self.created: deque[tuple[float, str]] = deque()
        self.peaks: list[dict[str, int]] = [{} for _ in range(options.keeps)]
        self.written = [0] * options.keeps
        # Periods then end between two runs of the timers, so that each keep has its runs in the same order.
        time.sleep((options.keep * 0.175 - time.time()) % (options.keep / 4))
        self.start = time.monotonic()

    def every(self, seconds: float, step: Callable[[int], object]) -> None:
        for number in itertools.count():
            time.sleep(max(0, self.start + number * seconds - time.monotonic()))
            if time.monotonic() >= self.start + self.options.keeps * self.options.keep:
                return
            step(number)

    def present_keep(self) -> int:
        return int(min((time.monotonic() - self.start) / self.options.keep, self.options.keeps - 1))

    def write(self, number: int) -> None:
        """One keyed batch: an edit of each object of the last, and as many new ones."""
        count, now = self.options.rate // BATCHES_PER_S, time.monotonic()
        latest = [self.created[-at][1] for at in range(1, min(count, len(self.created)) + 1)]
        writes: list[object] = [{"object": it, "patch": {"checked": number}} for it in latest]
        if number % BATCHES_PER_S == 0:
            writes.append({"type": "photo", "bytes": base64.b64encode(random.randbytes(PHOTO_BYTES)).decode()})
        for at in range(count):
            writes.append({"type": ("reading", "log")[at % 2], "patch": {"text": random.randbytes(120).hex()}})
        written = self.writer.call(f"/batch?key={number}", {"writes": writes})["writes"]
        self.created.extend((now, it["id"]) for it in written[len(latest) :])
        self.written[self.present_keep()] += count
        while self.created[0][0] < now - 2 * self.options.keep:
            self.created.popleft()

    def rows(self, _: int = 0) -> int:
        return int(self.tablet.call("/query", {"sql": "SELECT count(*) FROM reading"})["rows"][0][0])

    def measure(self, _: int) -> None:
        peaks = self.peaks[self.present_keep()]
        sizes = {
            "node disk": max(map(folder_bytes, self.site.folders)),
            "node memory": max(map(resident_bytes, self.site.nodes)),
            "tablet disk": folder_bytes(self.tablet.folder),
            "tablet memory": resident_bytes(self.tablet.process),
            "writer disk": folder_bytes(self.writer.folder),
            "writer memory": resident_bytes(self.writer.process),
            "backup": folder_bytes(self.site.work / "backup"),
        }
        for name, size in sizes.items():
            peaks[name] = max(size, peaks.get(name, 0))

    def play(self) -> None:
        run, keep = self.site.run, self.options.keep
        steps: list[tuple[float, Callable[[int], object]]] = [
            (1 / BATCHES_PER_S, self.write),
            (keep / 20, lambda _: run("cluster", "expire", "c", "--yes")),
            (keep / 8, lambda _: run("cluster", "backup", "c", "backup", "--undo-days=0")),
            (keep / 20, self.rows),
            (keep, lambda _: run("sync", "-d", "visitor")),
            (0.25, self.measure),
        ]
        with ThreadPoolExecutor(len(steps)) as pool:
            for running in [pool.submit(self.every, *step) for step in steps]:
                running.result()

    def check_objects(self) -> None:
        lists = []
        for device in (self.writer, self.tablet, RunningDevice(self.site, "visitor", self.space)):
            device.sync()
            page = device.call("/objects?limit=10000")
            objects = page["objects"]
            while page["next"]:
                page = device.call(f"/objects?limit=10000&after={page['next']}")
                objects += page["objects"]
            lists.append({it["id"]: (it["type"], it["heads"]) for it in objects})
        young = {it for at, it in self.created if at > self.created[-1][0] - self.options.keep}
        assert lists[0] == lists[1] == lists[2], "the devices list different objects"
        assert young <= lists[0].keys(), "an object has gone early"
        assert lists[0].keys() <= {it for _, it in self.created}, "an old object has stayed"
        assert self.rows() == sum(name == "reading" for name, _ in lists[0].values()), "the table has other rows"
        print(f"all three devices list the same {len(lists[0])} objects")

    def report(self) -> None:
        print("keep  objects", *(f"{name:>14}" for name in self.peaks[0]), "(MB)")
        for number, peaks in enumerate(self.peaks, 1):
            print(f"{number:4} {self.written[number - 1]:8}", *(f"{size / 1e6:14.1f}" for size in peaks.values()))
        growth = {name: self.peaks[-1][name] / size for name, size in self.peaks[2].items()}
        print(" " * 13, *(f"{ratio - 1:+14.1%}" for ratio in growth.values()))
        if max(self.written) > GROWTH * min(self.written):
            raise SystemExit("the machine has not kept up, so the load was not constant")
        if grown := [name for name, ratio in growth.items() if ratio > GROWTH]:
            raise SystemExit(f"these have not levelled off: {', '.join(grown)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instep", type=os.path.abspath, default="target/release/instep")
    parser.add_argument("--keep", type=int, default=120, help="in seconds")
    parser.add_argument("--keeps", type=int, default=10, help="how many of those it lasts; at least 3")
    parser.add_argument("--rate", type=int, default=3000, help="new objects a second, and as many edits")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work, ExitStack() as ends:
        soak = Soak(LocalSite(options.instep, Path(work), ends), options)
        soak.play()
        soak.check_objects()
        soak.report()


main()
