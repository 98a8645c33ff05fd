#!/usr/bin/env python3
"""Fills two spaces side by side on three real nodes, deletes the larger, and measures how soon its room comes back and
what that costs saves in the other. Filling stops early once the disks are full, so small ones show the way out of that.
"""

import argparse
import json
import os
import random
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_site import LocalSite, cpu_seconds, folder_bytes

ROUNDS = 20


def summary(waits: list[float]) -> str:
    return f"{len(waits)} saves, median {statistics.median(waits) * 1000:.0f} ms, worst {max(waits) * 1000:.0f} ms"


class Site(LocalSite):
    def __init__(self, options: argparse.Namespace, work: Path, ends: ExitStack) -> None:
        super().__init__(options.instep, work, ends, options.data)
        self.options = options
        for space in ("doomed", "kept"):
            self.run("space", "create", space, *self.access)
            self.enrol(space, space)

    def write(self, space: str, count: int) -> bool:
        """Says whether all were saved."""
        text = (random.randbytes(self.options.bytes // 2).hex() for _ in range(count))
        rows = "".join(json.dumps({"text": it}) + "\n" for it in text)
        self.run("import", "--records", "-", "-t", "row", "-d", space, given=rows)
        self.run("sync", "-d", space, "--timeout", "30", check=False)
        return not json.loads(self.run("status", "--json", "-d", space))["unsaved"]

    def saves(self) -> Iterator[float]:
        """The time of a command that opens a device, connects and saves one write."""
        while True:
            start = time.monotonic()
            self.run("put", "-t", "note", "--wait", "-d", "prober", "-", given="{}")
            yield time.monotonic() - start


def play(site: Site) -> None:
    options, lost = site.options, site.enrol("lost", "kept")
    site.enrol("prober", "kept")
    site.run("select", "note", "-d", "prober")
    counts = [options.changes * percent // 100 // ROUNDS for percent in (options.dead, 100 - options.dead)]
    with ThreadPoolExecutor() as pool:
        has_room = all(all(list(pool.map(site.write, ["doomed", "kept"], counts))) for _ in range(ROUNDS))
    saves = site.saves()
    time.sleep(5)
    if has_room:
        site.run("sync", "-d", "prober")
        print("before:", summary([next(saves) for _ in range(40)]))
    else:
        print(site.run("cluster", "status", "c", check=False))
    print(site.run("space", "list", *site.access))
    before, cpu = folder_bytes(site.folders[0]), cpu_seconds(site.nodes[0])
    site.run("space", "revoke", "kept", lost, *site.access)
    site.run("space", "delete", "doomed", "--yes", *site.access)
    start, sizes, waits = time.monotonic(), [(0.0, before)], []
    while time.monotonic() < start + sizes[-1][0] + options.patience:
        waits += [(time.monotonic() - start, next(saves))] if has_room else []
        time.sleep(0.05)
        if (size := folder_bytes(site.folders[0])) < sizes[-1][1] - 1e6:
            sizes.append((time.monotonic() - start, size))
    freed = before - sizes[-1][1]
    took = next(at for at, size in sizes if before - size >= 0.9 * freed)
    print(f"node 0 freed {freed / 1e6:.0f} of {before / 1e6:.0f} MB, 90% of that in {took:.1f} s")
    print(f"it used {cpu_seconds(site.nodes[0]) - cpu:.1f} core-seconds")
    print("meanwhile:" if has_room else "afterwards:", summary([it for at, it in waits if at <= took] or [next(saves)]))
    print(site.run("cluster", "status", "c", "--wait", "60"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instep", type=os.path.abspath, default="target/release/instep")
    parser.add_argument("--data", type=Path, nargs=3, help="the nodes' folders, as absolute paths")
    parser.add_argument("--changes", type=int, default=400_000)
    parser.add_argument("--bytes", type=int, default=250, help="of each change")
    parser.add_argument("--dead", type=int, default=80, help="the percentage of them that is deleted")
    parser.add_argument("--patience", type=float, default=15, help="it ends after so many seconds with nothing freed")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work, ExitStack() as ends:
        play(Site(options, Path(work), ends))


main()
