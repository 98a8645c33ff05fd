#!/usr/bin/env python3
"""Has an earlier release fill three nodes, and the present one pack their logs while they are killed again and again.

One node is refilled half way, so that its log has a copy. An erasure makes the old files due, which spares a gibibyte of
newer changes. It fails unless no old file is left, each folder is sound, and a new device gets all that was written.
"""

import argparse
import json
import os
import random
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_site import LocalSite, folder_bytes

NODES = range(3)
PHOTO_BYTES = 100_000
PACKING_LIMIT_S = 300


def fill(site: LocalSite, rows: int, erased: str) -> None:
    site.run("put", "-o", erased, "-d", "writer", "-", given=json.dumps({"at": time.time()}))
    lines = "".join(json.dumps({"text": random.randbytes(2000).hex()}) + "\n" for _ in range(rows))
    site.run("import", "--records", "-", "-t", "row", "-d", "writer", given=lines)
    site.run("put", "-t", "row", "-d", "writer", "-", given=json.dumps({"photo": random.randbytes(PHOTO_BYTES).hex()}))
    site.run("sync", "-d", "writer", "--timeout=120")
    site.run("cluster", "status", "c", "--wait", "120")


def exported(site: LocalSite, device: str) -> list[str]:
    lines = site.run("export", "--records", "-", "-t", "row", "-d", device).splitlines()
    return sorted(it.get("text") or it["photo"] for it in map(json.loads, lines))


def old_files(folder: Path) -> list[str]:
    return sorted(it for it in os.listdir(folder / "store/log") if it.isdigit() or it.startswith("extent-"))


def kill_until_packed(site: LocalSite, number: int) -> int:
    kills, limit = 0, time.monotonic() + PACKING_LIMIT_S
    while old_files(site.folders[number]):
        assert time.monotonic() < limit, f"node {number} keeps {old_files(site.folders[number])}"
        site.kill_and_restart(number)
        kills += 1
        time.sleep(random.uniform(0.1, 0.5 + kills / 5))
    return kills


def play(site: LocalSite, options: argparse.Namespace) -> None:
    site.run("space", "create", "depot", *site.access)
    site.enrol("writer", "depot")
    erased = site.run("put", "-t", "person", "-d", "writer", "-", given='{"name": "Ada"}')
    fill(site, options.rows // 2, erased)
    site.stop_node(2)
    shutil.rmtree(site.folders[2])
    site.nodes[2] = site.start_node(2)
    site.run("cluster", "status", "c", "--wait", "120")
    fill(site, options.rows // 2, erased)
    written = exported(site, "writer")
    assert len(written) >= options.rows, "the writer lacks objects"
    for number, folder in enumerate(site.folders):
        site.stop_node(number)
        print(f"node {number} has {folder_bytes(folder / 'store/log') / 1e6:.0f} MB in", *old_files(folder))

    site.instep = options.instep
    site.nodes = [site.start_node(number) for number in NODES]
    site.run("cluster", "status", "c", "--wait", "120")
    site.run("space", "erase", "depot", erased, "--yes", *site.access)
    with ThreadPoolExecutor() as pool:
        kills = list(pool.map(lambda number: kill_until_packed(site, number), NODES))
    site.run("cluster", "status", "c", "--wait", "120")
    site.enrol("reader", "depot")
    for device in ("writer", "reader"):
        site.run("sync", "-d", device, "--timeout=120")
        assert exported(site, device) == written, f"the {device} has other objects"
    for number, folder in enumerate(site.folders):
        site.stop_node(number)
        site.run("verify", str(folder))
        print(f"node {number} has {folder_bytes(folder / 'store/log') / 1e6:.0f} MB after {kills[number]} kills")
    print(f"all folders are sound, and both devices have the {len(written)} objects")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier", type=os.path.abspath, help="the earlier release's program")
    parser.add_argument("--instep", type=os.path.abspath, default="target/release/instep")
    parser.add_argument("--rows", type=int, default=40_000, help="of 4 kB each")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work, ExitStack() as ends:
        play(LocalSite(options.earlier, Path(work), ends), options)


main()
