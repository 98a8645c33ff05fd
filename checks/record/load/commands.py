"""Runs the operator's commands and records them. It may kill one, or give it a wrong clock or a space's own key."""

import os
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from random import Random

from load import clocks
from load.options import Options
from record import Record
from rig import Rig

HEED_THE_CLOCK = ("expire", "retain", "backup")


class Commands:
    def __init__(self, options: Options, rig: Rig, record: Record) -> None:
        self._parts, self._rig, self._record = options.parts, rig, record
        self._dice = Random(f"{options.seed} commands")
        self._took: dict[str, float] = {}
        # That of a device which is an admin of every space.
        self.own_admins_key: Path | None = None

    def in_space(self, kind: str, words: Sequence[object], is_calm: bool = False, **facts: object) -> bool:
        is_own = bool(self.own_admins_key) and not is_calm and self._dice.random() < 0.5
        key = ["--cluster", self._rig.map, "--admin", self.own_admins_key] if is_own else self._rig.admin
        return self.run(kind, ["space", *words, *key], is_calm, by_own_admin=is_own, **facts)

    def in_cluster(self, verb: str, *words: object, is_calm: bool = False) -> bool:
        return self.run(verb, ["cluster", verb, self._rig.cluster, *words], is_calm)

    def run(self, kind: str, words: Sequence[object], is_calm: bool = False, **facts: object) -> bool:
        """Nothing is done to a command that `is_calm`."""
        limit, skew = 150.0 if "drills" in self._parts else 90.0, 0
        is_cut = "interrupts" in self._parts and not is_calm and self._dice.random() < 0.35
        if is_cut:
            limit = self._dice.uniform(0.2, 1) * self._took.get(kind, 0.2)
        if "clocks" in self._parts and not is_calm and kind in HEED_THE_CLOCK:
            skew = clocks.of_a_command(self._dice)
        line, began = [str(word) for word in (self._rig.program, *words)], time.time()
        environment = os.environ | clocks.environment(skew)
        try:
            done = subprocess.run(line, input="", capture_output=True, text=True, timeout=limit, env=environment)
            code, out, error = done.returncode, done.stdout[-1500:], done.stderr[-700:]
        except subprocess.TimeoutExpired:
            code, out, error = None, "", ""
        if code == 0:
            self._took[kind] = time.time() - began
        self._record.add(kind, t0=began, code=code, skew=skew, is_cut=is_cut, **facts, err=error, out=out)
        return code == 0
