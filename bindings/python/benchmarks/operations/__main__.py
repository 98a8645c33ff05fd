"""Times each call through Rust, Python, HTTP and the command line, beside SQLite, and checks the answers.

    cargo build --release -p instep -p instep-sql --bin instep --example calls
    PATH=$PWD/target/release:$PWD/target/release/examples:$PATH python bindings/python/benchmarks/operations

It needs the Python package, and runs three node processes. HTTP and the command include Python's parsing of their JSON.
Without the program `calls` there is no column for Rust.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import asdict
from functools import partial
from pathlib import Path

import library
import plain
import served
from scene import PER_CREW, WAIT, Calls, Scene, fill, import_orders, make_device, pages_of_orders, run, started

import instep

PARSER = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
PARSER.add_argument("objects", type=int, nargs="*", default=[1000, 300_000], help="how many orders each space has")
PARSER.add_argument("--only", type=re.compile, default="", help="a pattern for the names of the calls to time")
OPTIONS = PARSER.parse_args()

IMPORT, OPEN = "import all, until saved", "open, get and close"

# The seconds that a call has taken, and its count.
Trial = Callable[[], tuple[float, int]]
Column = dict[str, float]


def timed(call: Callable[[], int]) -> tuple[float, int]:
    began = time.perf_counter()
    count = call()
    return time.perf_counter() - began, count


def median(name: str, trial: Trial, objects: int) -> float:
    """Runs it 3 to 50 times, as far as half a second allows, and only once if it takes seconds."""
    counts = {"indexed query": PER_CREW, "list all": objects, "feed of all, with values": objects, IMPORT: objects}
    times: list[float] = []
    while not times or (name != IMPORT and sum(times) < (3 if len(times) < 3 else 0.5) and len(times) < 50):
        seconds, count = trial()
        assert count == counts.get(name, 1000 if "1,000" in name else 1), f"{name} gave {count}"
        times.append(seconds)
    return statistics.median(times)


def column(calls: Calls, objects: int) -> Column:
    return {
        name: median(name, partial(timed, call), objects) for name, call in calls.items() if OPTIONS.only.search(name)
    }


def empty_device(name: str) -> str:
    """Makes one for an import, and gives its space."""
    device, space = make_device(name, ["work_order"])
    with device:
        return space.id()


@contextmanager
def rust_program(folder: str, scene: Scene) -> Iterator[Callable[[str], tuple[float, int]]]:
    """It makes and times the call that each line names."""
    command = ["calls", folder, json.dumps(asdict(scene))]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def trial(name: str) -> tuple[float, int]:
            assert process.stdout
            print(name, file=process.stdin, flush=True)
            seconds, count = process.stdout.readline().split()
            return float(seconds), int(count)

        yield trial


def from_rust(scene: Scene, names: list[str]) -> Column:
    if not shutil.which("calls"):
        return {}
    with rust_program("tablet", scene) as trial:
        found = {name: median(name, partial(trial, name), scene.objects) for name in names if name != IMPORT}
    if IMPORT not in names:
        return found
    with rust_program("rust", Scene(**{**asdict(scene), "space": empty_device("rust")})) as trial:
        return {**found, IMPORT: median(IMPORT, partial(trial, IMPORT), scene.objects)}


def from_python(scene: Scene) -> Column:
    with instep.Device("tablet") as device:
        device.space(scene.space).sync(WAIT)
        found = column(library.calls(device, scene), scene.objects)
        device.space(scene.space).sync(WAIT)
    found |= column({OPEN: partial(library.open_and_get, scene)}, scene.objects)
    device, space = make_device("python", ["work_order"])

    def import_all() -> int:
        import_orders(space, scene.objects)
        space.sync(WAIT)
        return space.status().present

    with device:
        return found | column({IMPORT: import_all}, scene.objects)


def over_http(scene: Scene) -> Column:
    with started("http", "device", "run", "tablet") as url:
        served.command("sync")
        found = column(served.over_http(served.Api(url, "tablet"), scene), scene.objects)
        served.command("sync", "--timeout=10m")
    space = f"/v1/spaces/{empty_device('http')}"
    with started("http", "device", "run", "http") as url:
        api = served.Api(url, "http")

        def import_all() -> int:
            for orders in pages_of_orders(scene.objects, 2000):
                api("POST", f"{space}/batch", {"writes": [{"type": "work_order", "patch": it} for it in orders]})
            return int(api("POST", f"{space}/sync?timeout_ms=600000")["present"])

        return found | column({IMPORT: import_all}, scene.objects)


def by_command(scene: Scene) -> Column:
    with started("http", "device", "run", "tablet"):
        served.command("sync")
        found = column(served.by_command(scene), scene.objects)
    empty_device("command")
    lines = (f"{json.dumps(it)}\n" for page in pages_of_orders(scene.objects) for it in page)
    Path("orders.jsonl").write_text("".join(lines))
    importing = ["import", "--records=orders.jsonl", "--type=work_order", "--wait", "--device=command", "--json"]
    alone = {OPEN: served.by_command(scene)["get"], IMPORT: lambda: int(json.loads(run(*importing))["imported"])}
    return found | column(alone, scene.objects)


def measure(objects: int) -> None:
    scene = fill(objects)
    python = from_python(scene)
    sqlite = {IMPORT: timed(plain.loader(objects))[0]} | column(plain.calls(), objects)
    columns = [from_rust(scene, list(python)), python, over_http(scene), by_command(scene), sqlite]
    print(f"\n| ms, with {objects:,} orders | Rust | Python | HTTP | command | SQLite |\n|---{'|---:' * len(columns)}|")
    for name in python | columns[2]:
        cells = (f"{1000 * it[name]:,.{0 if it[name] > 0.1 else 3}f}" if name in it else "" for it in columns)
        print(f"| {name} |", " | ".join(cells), "|", flush=True)


def main() -> None:
    for objects in OPTIONS.objects:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            with started("ready", "cluster", "up", "cluster"):
                measure(objects)


main()
