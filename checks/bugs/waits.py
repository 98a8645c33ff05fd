"""Waiting, timing and working on the side."""

import http.client
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

NO_ANSWER = (OSError, http.client.HTTPException)
# What `waited` gives for a wait that ran out, so that it is past every limit.
NEVER = float("inf")
now = time.monotonic
_BEGAN = now()


class SetUpFailed(Exception):
    """The case did not get as far as its symptom, so it says nothing about its bug."""


def need(holds: object, what: str) -> None:
    if not holds:
        raise SetUpFailed(f"it does not hold that {what}")


def say(*words: object) -> None:
    print(f"[{now() - _BEGAN:6.1f}]", *words, flush=True)


def waited(holds: Callable[[], object], limit: float, pause: float = 0.1) -> float:
    """The seconds until `holds()`, or NEVER."""
    began = now()
    while now() - began < limit:
        try:
            if holds():
                return now() - began
        except NO_ANSWER:
            pass
        time.sleep(pause)
    return NEVER


def until(holds: Callable[[], object], what: str, limit: float = 60, pause: float = 0.05) -> float:
    """A wait that is a part of the set-up."""
    took = waited(holds, limit, pause)
    need(took < NEVER, f"{what} within {limit:.0f} s")
    return took


def timed(work: Callable[[], object]) -> float:
    began = now()
    work()
    return now() - began


def after(seconds: float) -> str:
    return "too late, if ever" if seconds == NEVER else f"after {seconds:.1f} s"


def aside(work: Callable[..., R], *arguments: object) -> Future[R]:
    """Unlike that of an executor, this thread does not keep the case from ending."""
    outcome: Future[R] = Future()

    def run() -> None:
        try:
            outcome.set_result(work(*arguments))
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def has_answered(call: Future[R]) -> bool:
    return call.done() and not call.exception()


def side_by_side(work: Callable[[T], R], items: Iterable[T], threads: int) -> list[R]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


class Repeating:
    """Takes a step again and again for as long as its `with` block lasts. A step that fails is a failed set-up."""

    def __init__(self, pause: float, step: Callable[[], object]) -> None:
        self._pause, self._step, self._is_over = pause, step, threading.Event()

    def __enter__(self) -> None:
        self._outcome = aside(self._run)

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._outcome.result()

    def _run(self) -> None:
        while not self._is_over.wait(self._pause):
            self._step()


def shell(*words: object, given: str = "") -> str:
    """Runs a command that has no reason to fail, and gives its output."""
    done = subprocess.run([str(word) for word in words], input=given, capture_output=True, text=True, timeout=180)
    need(done.returncode == 0, f"{done.args[:4]} succeeds: {done.stdout[-300:]} {done.stderr[-300:]}")
    return done.stdout.strip()
