#!/usr/bin/env python3
"""Plays the main job for one tablet in two equal spaces side by side. In the second, every type is in five periods.

The tablet selects three types of nine. It is away while the space changes, returns, and stays in step for a while.
Edits hit objects of all ages alike, which is the worst case for periods. It prints bytes and CPU time for each space.
"""

import argparse
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_site import LocalSite, cpu_seconds
from running_device import RunningDevice

SELECTED = {"work_order": 35, "checklist": 35, "sign_off": 45}
SHARES = SELECTED | {"sensor_log": 300, "asset": 200, "defect": 75, "geometry": 110, "parts": 140, "timesheet": 60}
PERIODS = 5
PERIOD_S = 15
BATCHES_PER_S = 20
STATES = ("within limits", "to be watched", "out of service")


def patch(dice: random.Random) -> object:
    return {"sensor": f"bearing of axle {dice.randrange(8)}", "state": dice.choice(STATES), "at": dice.getrandbits(40)}


class Depot:
    def __init__(self, site: LocalSite, options: argparse.Namespace, has_periods: bool) -> None:
        self.site = site
        self.options = options
        self.dice = random.Random(1)
        self.space = site.run("space", "create", "depot", *site.access)
        for name in SHARES if has_periods else ():
            site.run("space", "retain", "depot", f"--type={name}", f"--keep={4 * PERIOD_S}s", "--yes", *site.access)
        site.enrol("writer", "depot")
        site.enrol("tablet", "depot", *SELECTED)
        self.writer = RunningDevice(site, "writer", self.space)
        self.writer.sync()
        self.objects: list[str] = []
        for _ in range(PERIODS):
            time.sleep(PERIOD_S - time.time() % PERIOD_S)
            for _ in range(options.objects // PERIODS // 1000):
                types = self.dice.choices(list(SHARES), list(SHARES.values()), k=1000)
                writes = [{"type": name, "patch": patch(self.dice)} for name in types]
                self.objects += (it["id"] for it in self.writer.call("/batch", {"writes": writes})["writes"])
        self.writer.sync()
        site.run("sync", "-d", "tablet", "--timeout=300")

    def edit_for(self, seconds: int) -> None:
        start = time.monotonic()
        for number in range(seconds * BATCHES_PER_S):
            time.sleep(max(0, start + number / BATCHES_PER_S - time.monotonic()))
            objects = self.dice.sample(self.objects, self.options.rate // BATCHES_PER_S)
            self.writer.call("/batch", {"writes": [{"object": it, "patch": patch(self.dice)} for it in objects]})
        self.writer.sync()

    def meters(self, tablet: RunningDevice | None) -> list[float]:
        of_tablet = [tablet.call("")["bytes_received"] / 1e6, cpu_seconds(tablet.process)] if tablet else [0, 0]
        return [*of_tablet, sum(map(cpu_seconds, self.site.nodes))]

    def cycle(self) -> dict[str, float]:
        self.edit_for(self.options.away)
        away = self.meters(None)
        tablet = RunningDevice(self.site, "tablet", self.space)
        tablet.sync()
        back = self.meters(tablet)
        self.edit_for(self.options.in_step)
        tablet.sync()
        end = self.meters(tablet)
        tablet.stop()
        return {
            f"{phase}, {name}": later - earlier
            for phase, before, after in [("return", away, back), ("in step", back, end)]
            for name, earlier, later in zip(["MB", "tablet's CPU s", "nodes' CPU s"], before, after, strict=True)
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instep", type=os.path.abspath, default="target/release/instep")
    parser.add_argument("--objects", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=5000, help="changes a second")
    parser.add_argument("--away", type=int, default=30, help="in seconds")
    parser.add_argument("--in-step", type=int, default=20, help="in seconds")
    parser.add_argument("--cycles", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as ends, ThreadPoolExecutor() as pool:
        folders = [Path(ends.enter_context(tempfile.TemporaryDirectory())) for _ in range(2)]
        sites = [LocalSite(options.instep, folder, ends) for folder in folders]
        depots = list(pool.map(Depot, sites, [options] * 2, [False, True]))
        cycles = [list(pool.map(Depot.cycle, depots)) for _ in range(options.cycles)]
    for name in cycles[0][0]:
        pairs = [(plain[name], split[name]) for plain, split in cycles]
        print(f"{name:24}", *(f"{plain:6.2f} -> {split:6.2f} ({split / plain - 1:+6.1%})" for plain, split in pairs))


main()
