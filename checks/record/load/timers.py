"""The commands that the units in deploy/ run. As under systemd, none runs twice at once."""

import shutil
import threading
import time

from load.world import World


class Timers:
    def __init__(self, world: World) -> None:
        self._world, self._commands = world, world.commands
        self.backup = world.rig.folder / "backup"
        self.backup_lock = threading.Lock()
        # When the last run that has succeeded began.
        self.backed_up_at: float | None = None

    def expire(self, is_calm: bool = False) -> bool:
        return self._commands.in_cluster("expire", "--yes", "--json", is_calm=is_calm)

    def repair(self, is_calm: bool = False) -> bool:
        return self._commands.in_cluster("repair", is_calm=is_calm)

    def back_up(self, is_calm: bool = False) -> bool:
        with self.backup_lock:
            began = time.time()
            # Without days to undo in, a run prunes at once.
            undo_days = 7 * (self._world.options.seed % 2)
            if has_worked := self._commands.in_cluster(
                "backup", self.backup, "--undo-days", undo_days, is_calm=is_calm
            ):
                self.backed_up_at = began
            return has_worked

    def forget_backup(self) -> None:
        shutil.rmtree(self.backup, ignore_errors=True)
        self.backed_up_at = None

    def run_all(self) -> None:
        """For when no fault is left, so that each has to succeed."""
        outcomes = {"repair": self.repair(True), "expire": self.expire(True), "backup": self.back_up(True)}
        outcomes["verify"] = self._commands.run("verify", ["verify", self.backup], is_calm=True)
        self._world.record.add("timers", failed=[name for name, has_worked in outcomes.items() if not has_worked])
