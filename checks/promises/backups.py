"""Backups while the faults go on, and a restore into a rebuilt cluster. Commands are killed on the way."""

import subprocess
import threading
from contextlib import suppress
from random import Random

from cluster import Cluster


class Backups:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.rig = cluster.rig
        self.dest = self.rig.folder / "backup"
        self.random = Random(seed)

    def _kill_soon(self, *words: object) -> None:
        line = [str(word) for word in (self.rig.binary, "cluster", *words)]
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(line, capture_output=True, timeout=self.random.expovariate(5), check=False)

    def keep_running(self, stop: threading.Event) -> None:
        while not stop.wait(0.5):
            self._kill_soon("backup", self.cluster.folder, self.dest)

    def finish(self) -> None:
        """It adds only what the earlier runs have not, so whatever they have skipped stays out."""
        self.cluster.wait_until_whole()
        self.rig.attempt("backup", "cluster", "backup", self.cluster.folder, self.dest)

    def rebuild_and_restore(self) -> None:
        self.cluster.rebuild()
        for node in self.cluster.nodes:
            self._kill_soon("restore", self.cluster.folder, self.dest, "--yes")
            node.stop()
            node.start()
        self.rig.attempt("restore", "cluster", "restore", self.cluster.folder, self.dest, "--yes")
        self.cluster.wait_until_whole()
        self.cluster.operate("status")
        self.cluster.operate("open")
