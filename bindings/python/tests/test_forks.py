"""Devices and `multiprocessing`."""

import contextlib
import gc
import multiprocessing
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import pytest
from conftest import Site

import instep

WAIT = timedelta(seconds=30)

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork")


def in_a_fork(work: Callable[[], object]) -> Any:
    """What `work` returns, or the text of its error."""
    forks = multiprocessing.get_context("fork")
    answers, answer = forks.Pipe()

    def run() -> None:
        try:
            answer.send(work())
        except instep.InstepError as error:
            answer.send(str(error))

    child = forks.Process(target=run, daemon=True)
    child.start()
    assert answers.poll(WAIT.total_seconds()), "the child hangs"
    child.join()
    return answers.recv()


def test_a_fork_cannot_use_or_harm_its_parents_device(site: Site) -> None:
    folder = site.enrol("tablet")
    spaces = [site.join(folder, ["note"])]
    note = spaces[0].create("note", instep.Content.BYTES(bytes(100_000)))
    reader, cursor = spaces[0].payload(note.id, note.change), spaces[0].event_cursor()
    calls: list[Callable[[], object]] = [
        lambda: spaces[0].create("note", instep.patch({})).id,
        lambda: spaces[0].create("note", instep.Content.BYTES(bytes(100_000))).id,
        lambda: spaces[0].delete(note.id).id,
        lambda: spaces[0].select([]),
        lambda: spaces[0].get(note.id).json,
        lambda: spaces[0].status().digest,
        lambda: spaces[0].sync(WAIT),
        lambda: spaces[0].wait_saved(note, WAIT),
        lambda: spaces[0].events(cursor, WAIT).cursor,
        lambda: reader.read(0, 10),
        lambda: site.devices[0].shutdown(),
    ]
    for call in calls:
        assert "came through a fork" in str(in_a_fork(call))

    def drop_and_open() -> None:
        site.devices[0].wake()
        spaces.clear()
        site.devices.clear()
        gc.collect()
        instep.Device(folder)

    assert "in use" in in_a_fork(drop_and_open)
    spaces[0].wait_saved(spaces[0].create("note", instep.patch({})), WAIT)
    assert spaces[0].status().present == 2
    site.devices[0].shutdown()
    assert instep.verify_device(folder) == []


def test_forks_make_keys_and_objects_of_their_own(site: Site) -> None:
    folder = site.enrol("tablet")

    def enrol() -> str:
        return instep.init_device(f"{folder}-{multiprocessing.current_process().pid}", f"{site.cluster}/cluster.toml")

    def create() -> str:
        return site.join(folder, ["note"], offline=True).create("note", instep.patch({})).id

    for work in (enrol, create):
        assert len({bytes.fromhex(in_a_fork(work)) for _ in range(3)}) == 3


ORPHANING = """
import os, signal, sys, instep
device = instep.Device(sys.argv[1], offline=True)
if os.fork():
    os.kill(os.getpid(), signal.SIGKILL)
print("forked", flush=True)
sys.stdin.read()
os._exit(0)
"""


def test_a_fork_does_not_keep_the_folder_of_its_killed_parent_locked(site: Site) -> None:
    folder = site.enrol("tablet")
    command = [sys.executable, "-c", ORPHANING, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as parent:
        assert parent.stdout
        assert (parent.stdout.readline(), parent.wait()) == ("forked\n", -signal.SIGKILL)
        # The child lives on until its input is closed.
        site.join(folder, None, offline=True)


def follow(space: instep.Space) -> None:
    """Waits for events until the device is shut down."""
    with contextlib.suppress(instep.Closed):
        cursor = space.event_cursor()
        while True:
            cursor = space.events(cursor, timedelta(minutes=10)).cursor


def start(count: int, work: Callable[[instep.Space], None], space: instep.Space) -> list[threading.Thread]:
    threads = [threading.Thread(target=work, args=(space,), daemon=True) for _ in range(count)]
    for thread in threads:
        thread.start()
    return threads


def test_a_fork_can_use_a_device_of_its_own_while_its_parents_threads_wait(site: Site) -> None:
    """A fork has none of those threads, so no lock may keep waiting threads in a table of the whole process."""
    folder = site.enrol("worker")

    def use(space: instep.Space) -> None:
        for number in range(3):
            space.events(space.event_cursor(), timedelta(milliseconds=1))
            space.select(["note", f"type{number}"])
            space.status()

    def work() -> str:
        for _ in range(3):
            followers = start(2, follow, space := site.join(folder, ["note"], offline=True))
            for thread in start(24, use, space):
                thread.join()
            site.devices[-1].shutdown()
            for thread in followers:
                thread.join()
        return "done"

    start(8, follow, site.join(site.enrol("tablet"), ["note"], offline=True))
    for _ in range(20):
        assert in_a_fork(work) == "done"
