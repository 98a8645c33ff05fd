"""The threads of a run, and the gate that holds them all back for a lull."""

import contextlib
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from random import Random

from record import Record


class Pacing:
    def __init__(self, record: Record, seed: int) -> None:
        self.over = threading.Event()
        # Set while a lull or the end waits for the steps that are under way.
        self._hurry = threading.Event()
        self._gate, self._steps = threading.Condition(), 0
        self._record, self._seed = record, seed
        self._threads: list[threading.Thread] = []

    def repeat(self, step: Callable[[Random], object], pause: float, rests_in_lulls: bool = True) -> None:
        dice = Random(f"{self._seed} {len(self._threads)}")

        def run() -> None:
            while not self.over.wait(dice.uniform(0.2, 1.8) * pause):
                try:
                    with self._step() if rests_in_lulls else contextlib.nullcontext():
                        if not self.over.is_set():
                            step(dice)
                except Exception:
                    self._record.add("harness", error=traceback.format_exc()[-800:])

        self._threads.append(threading.Thread(target=run, daemon=True))
        self._threads[-1].start()

    def wait(self, seconds: float) -> None:
        self._hurry.wait(seconds)

    def nap(self, dice: Random, most: float = 7) -> None:
        self.wait(dice.choice([0.05, 0.5, dice.uniform(1, most), dice.uniform(1, most)]))

    @contextlib.contextmanager
    def _step(self) -> Iterator[None]:
        with self._gate:
            self._gate.wait_for(lambda: self.over.is_set() or not self._hurry.is_set())
            self._steps += 1
        try:
            yield
        finally:
            with self._gate:
                self._steps -= 1
                self._gate.notify_all()

    @contextlib.contextmanager
    def lull(self) -> Iterator[None]:
        with self._gate:
            self._hurry.set()
            self._gate.wait_for(lambda: not self._steps)
        try:
            yield
        finally:
            with self._gate:
                if not self.over.is_set():
                    self._hurry.clear()
                self._gate.notify_all()

    def end(self) -> None:
        with self._gate:
            self.over.set()
            self._hurry.set()
            self._gate.notify_all()
        deadline = time.monotonic() + 180
        for thread in self._threads:
            thread.join(max(0, deadline - time.monotonic()))
