"""Times an app's operations through Python, HTTP and the command line, on three node processes, and checks the answers.

Usage: operations.py [OBJECTS]...    It needs `instep` on PATH. `cargo bench -p instep-sql` has the same from Rust.
"""

import http.client
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Any

import instep

WAIT = timedelta(minutes=10)
PER_CREW = 47
PAGE = 10_000
MINE = "SELECT id, value FROM work_order WHERE value->>'assignee' = ? ORDER BY value->>'due' LIMIT 47"
ADMIN = ["--cluster=cluster/cluster.toml", "--admin=cluster/admin.key"]
PHOTO = os.urandom(1_000_000)

# Each gives the number of things that it has found or made.
Operations = dict[str, Callable[[], int]]


def run(*arguments: str, given: bytes = b"") -> str:
    return subprocess.run(["instep", *arguments], check=True, capture_output=True, input=given).stdout.decode()


@contextmanager
def started(ready: str, *arguments: str) -> Iterator[str]:
    """Runs a service, and gives its first line that begins with `ready`."""
    command = ["instep", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            assert process.stdout
            yield next(line.strip() for line in process.stdout if line.startswith(ready))
        finally:
            process.terminate()


def fill(space: instep.Space, objects: int) -> str:
    """Makes the orders and their table, and gives the one that has a conflict."""
    for start in range(0, objects, PAGE):
        orders = [
            {"title": f"Replace rail clip {n}", "assignee": f"crew-{n // PER_CREW}", "due": n % 365, "notes": "n" * 100}
            for n in range(start, min(objects, start + PAGE))
        ]
        last = space.batch([instep.Write.CREATE("work_order", instep.patch(order)) for order in orders])[-1]
    for title in ("Done", "Put off"):
        space.change(last.id, instep.patch({"title": title}), [last.change])
    space.sync(WAIT)
    space.keep_table("work_order", [["assignee", "due"]])
    return last.id


def from_python(device: instep.Device, space: instep.Space, order: str) -> Operations:
    def list_all() -> int:
        page = space.list_objects("work_order", limit=PAGE)
        count = len(page.items)
        while page.next:
            page = space.list_objects("work_order", after=page.next, limit=PAGE)
            count += len(page.items)
        return count

    def feed() -> int:
        page = device.changed(None, "work_order", values=True, limit=PAGE)
        ids = {item.id for item in page.items}
        while page.more:
            page = device.changed(page.next, "work_order", values=True, limit=PAGE)
            ids.update(item.id for item in page.items)
        return len(ids)

    return {
        "get": lambda: len(space.get(order).conflicts),
        "status": lambda: len(space.status().on_demand),
        "indexed query": lambda: len(instep.query(space, MINE, "crew-7").rows),
        "list conflicts": lambda: len(space.conflicted().items),
        "list all": list_all,
        "feed of all, with values": feed,
        "edit": lambda: len(space.change(order, instep.patch({"due": 1})).id) // 64,
        "take a photo of 1 MB": lambda: len(space.create("photo", instep.Content.BYTES(PHOTO)).id) // 64,
    }


def over_http(url: str, space_id: str, order: str) -> Operations:
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    token, space = Path("tablet/token").read_text().strip(), f"/v1/spaces/{space_id}"

    def call(path: str, body: Any = None) -> Any:
        headers = {"Authorization": f"Bearer {token}"}
        if isinstance(body, dict):
            headers["Content-Type"] = "application/json"
            body = json.dumps(body).encode()
        connection.request("GET" if body is None else "POST", path, body, headers)
        return json.load(connection.getresponse())

    def count_pages(path: str) -> int:
        ids: set[str] = set()
        page: Any = {"next": ""}
        while page["next"] is not None and page.get("more", True):
            page = call(f"{path}&limit={PAGE}&after={page['next']}")
            ids.update(item["id"] for item in page["objects"])
        return len(ids)

    return {
        "get": lambda: len(call(f"{space}/objects/{order}")["conflicts"]),
        "status": lambda: len(call(space)["on_demand"]),
        "indexed query": lambda: len(call(f"{space}/query", {"sql": MINE, "params": ["crew-7"]})["rows"]),
        "list conflicts": lambda: len(call(f"{space}/conflicts")["objects"]),
        "list all": lambda: count_pages(f"{space}/objects?type=work_order"),
        "feed of all, with values": lambda: count_pages("/v1/changed?type=work_order&with=value"),
        "edit": lambda: len(call(f"{space}/objects/{order}/changes", {"due": 1})["id"]) // 64,
        "take a photo of 1 MB": lambda: len(call(f"{space}/objects?type=photo", PHOTO)["id"]) // 64,
    }


def by_command(order: str) -> Operations:
    def call(*arguments: str, given: bytes = b"") -> Any:
        return json.loads(run(*arguments, "--device=tablet", "--json", given=given))

    def count_ids(*arguments: str) -> int:
        return len({item["id"] for item in call(*arguments)["objects"]})

    return {
        "get": lambda: len(call("get", order)["conflicts"]),
        "status": lambda: len(call("status")["on_demand"]),
        "indexed query": lambda: len(call("query", MINE, "crew-7")["rows"]),
        "list conflicts": lambda: count_ids("conflicts"),
        "list all": lambda: count_ids("ls", "--type=work_order"),
        "feed of all, with values": lambda: count_ids("changed", "--all-spaces", "--type=work_order", "--values"),
        "edit": lambda: len(call("put", "-", "--object", order, given=b'{"due": 1}')["id"]) // 64,
        "take a photo of 1 MB": lambda: len(call("put", "-", "--type=photo", "--as=bytes", given=PHOTO)["id"]) // 64,
    }


def medians(operations: Operations, objects: int) -> dict[str, float]:
    """Runs each at least 3 times, and up to 50 while that takes under a second."""
    expected = {"indexed query": PER_CREW, "list all": objects, "feed of all, with values": objects}
    found = {}
    for name, operation in operations.items():
        times: list[float] = []
        while len(times) < 3 or (len(times) < 50 and sum(times) < 1):
            began = time.perf_counter()
            count = operation()
            times.append(time.perf_counter() - began)
            assert count == expected.get(name, 1), f"{name} gave {count}"
        found[name] = statistics.median(times)
    return found


def measure(objects: int) -> None:
    run("space", "create", "north", *ADMIN)
    run("space", "grant", "north", instep.init_device("tablet", "cluster/cluster.toml"), "--role=writer", *ADMIN)
    device = instep.Device("tablet")
    space = device.join(device.space_id("north"), ["work_order"], on_demand=["photo"])
    order = fill(space, objects)
    columns = [medians(from_python(device, space, order), objects)]
    space.sync(WAIT)
    device.shutdown()
    with started("http", "device", "run", "tablet") as url:
        columns.append(medians(over_http(url, space.id(), order), objects))
        run("sync", "--device=tablet")
        columns.append(medians(by_command(order), objects))
    print(f"\n| ms, with {objects:,} orders | Python | HTTP | command |\n|---|---:|---:|---:|")
    for name in columns[0]:
        print(f"| {name} |", " | ".join(f"{1000 * column[name]:,.2f}" for column in columns), "|", flush=True)


def main() -> None:
    for objects in map(int, sys.argv[1:] or ["1000", "300000"]):
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            with started("ready", "cluster", "up", "cluster"):
                measure(objects)


main()
