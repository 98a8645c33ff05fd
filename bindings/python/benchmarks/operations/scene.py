"""What every interface is timed on: a tablet with so many work orders, and a few objects of other kinds."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

import instep

WAIT = timedelta(minutes=10)
PER_CREW = 47
PAGE = 10_000
LONG = 5000
TYPES = ["work_order", "note", "log", "photo"]
INDEX = ["assignee", "due"]
MINE = "SELECT id, value FROM work_order WHERE value->>'assignee' = ? ORDER BY value->>'due' LIMIT 47"
SEARCH = "SELECT id FROM work_order_search(?)"
ADMIN = ["--cluster=cluster/cluster.toml", "--admin=cluster/admin.key"]
PHOTO = os.urandom(1_000_000)

# Each gives the number of things that it has found or made.
Calls = dict[str, Callable[[], int]]


@dataclass
class Scene:
    objects: int
    space: str
    conflicted: str
    edited: str
    long: str
    long_head: str
    photo: str
    photo_change: str
    skipped: str


def order(number: int) -> dict[str, Any]:
    title, crew = f"Replace rail clip c{number}", f"crew-{number // PER_CREW}"
    return {"title": title, "assignee": crew, "due": number % 365, "notes": "n" * 100}


def pages_of_orders(count: int, page: int = PAGE) -> Iterator[list[dict[str, Any]]]:
    for start in range(0, count, page):
        yield [order(number) for number in range(start, min(count, start + page))]


def new_name() -> str:
    return os.urandom(8).hex()


def one(*_: object) -> int:
    """The count of a call that has nothing to count."""
    return 1


def run(*arguments: str, given: bytes = b"") -> bytes:
    return subprocess.run(["instep", *arguments], check=True, capture_output=True, input=given).stdout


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


def make_device(name: str, types: list[str]) -> tuple[instep.Device, instep.Space]:
    """It has a new space of the same name, and is in step."""
    run("space", "create", name, *ADMIN)
    run("space", "grant", name, instep.init_device(name, "cluster/cluster.toml"), "--role=writer", *ADMIN)
    device = instep.Device(name)
    space = device.join(device.space_id(name), types)
    space.sync(WAIT)
    return device, space


def import_orders(space: instep.Space, count: int) -> list[instep.Written]:
    """Gives the last batch."""
    for orders in pages_of_orders(count):
        written = space.batch([instep.Write.CREATE("work_order", instep.patch(it)) for it in orders])
    return written


def fill(objects: int) -> Scene:
    """Makes the folder `tablet`."""
    device, space = make_device("tablet", [*TYPES, "drawing"])
    *_, edited, conflicted = import_orders(space, objects)
    for title in ("Done", "Put off"):
        space.change(conflicted.id, instep.patch({"title": title}), [conflicted.change])
    long = space.create("log", instep.patch({"reading": 0})).id
    head = space.batch([instep.Write.CHANGE(long, instep.patch({"reading": at})) for at in range(1, LONG)])[-2].change
    photo, skipped = space.create("photo", instep.Content.BYTES(PHOTO)), space.create("drawing", instep.patch({})).id
    space.put_named("note", "first", instep.patch({"text": "first"}))
    space.sync(WAIT)
    space.select(TYPES)
    space.keep_table("work_order", [INDEX], ["title"])
    scene = Scene(objects, space.id(), conflicted.id, edited.id, long, head, photo.id, photo.change, skipped)
    device.shutdown()
    return scene
