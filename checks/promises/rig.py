"""What every part of a run shares: the binary, the folder, the clock, the record and the processes."""

import fcntl
import os
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import Any

from disks import SmallDisk, build_hang_library
from record import OK, Entry

# For waits on which the manual sets no limit: long enough that only a hang exceeds it.
PATIENCE = 120.0
# What a node logs at each start while it has a log that it has given up.
SET_APART = "is set apart; recovering from the peers"


class Stalled(Exception):
    """Something that has to finish did not, so the run cannot go on."""


def wait_for(what: str, done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not done():
        if time.monotonic() > deadline:
            raise Stalled(f"waited {PATIENCE:.0f} s for {what}")
        time.sleep(0.05)


def _full_pipe() -> tuple[int, ...]:
    ends = os.pipe()
    os.write(ends[1], bytes(fcntl.fcntl(ends[1], fcntl.F_GETPIPE_SZ)))
    return ends


class Rig:
    def __init__(self, binary: Path, folder: Path, has_small_disks: bool) -> None:
        self.binary = binary
        self.folder = folder
        self.has_small_disks = has_small_disks
        self.hang_library = build_hang_library(folder)
        self.entries: list[Entry] = []
        self.processes: list[Process] = []
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("INSTEP_")}
        self._began = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._began

    def note(self, who: str, op: str, space: str = "", **asked: Any) -> None:
        self.entries.append(Entry(who, space, op, self.now(), self.now(), asked=asked))

    @contextmanager
    def during(self, who: str, op: str, space: str = "", **asked: Any) -> Iterator[None]:
        """Records the block as one entry."""
        start = self.now()
        try:
            yield
        finally:
            self.entries.append(Entry(who, space, op, start, self.now(), asked=asked))

    def command(
        self, *words: object, given: bytes = b"", binary: Path | None = None
    ) -> subprocess.CompletedProcess[bytes]:
        line = [str(word) for word in (binary or self.binary, *words)]
        try:
            return subprocess.run(
                line, input=given, capture_output=True, timeout=PATIENCE, env=self.environment, check=False
            )
        except subprocess.TimeoutExpired as error:
            raise Stalled(f"{error} It said: {error.stderr!r}") from error

    def attempt(self, op: str, *words: object, **asked: Any) -> bool:
        """Runs a command that may fail, and records what it said."""
        start, done = self.now(), self.command(*words)
        said = (done.stdout + done.stderr).decode()
        self.entries.append(Entry("operator", "", op, start, self.now(), 409 if done.returncode else OK, asked, said))
        return done.returncode == 0

    def must(self, *words: object) -> str:
        """Runs a command that has no reason to fail, and returns its output."""
        with self.during("operator", "command", words=[str(word) for word in words]):
            done = self.command(*words)
        if done.returncode != 0:
            raise Stalled(f"{done.args} failed: {done.stdout.decode()} {done.stderr.decode()}")
        return done.stdout.decode().strip()


class Process:
    """A node or a device: one folder, and at most one running child. It keeps its binary until it is upgraded."""

    def __init__(self, rig: Rig, name: str) -> None:
        self.rig = rig
        self.name = name
        self.disk = SmallDisk(rig.folder / f"{name}.disk") if rig.has_small_disks else None
        self.data = (self.disk.path if self.disk else rig.folder) / name
        # Whether its next start has standard error on a full pipe.
        self.is_unread = False
        self._hang_flag = rig.folder / f"{name}.hung"
        self.binary = rig.binary
        self._child: subprocess.Popen[bytes] | None = None
        rig.processes.append(self)

    def start(self) -> None:
        raise NotImplementedError

    def spawn(self, *words: object) -> None:
        with (self.rig.folder / f"{self.name}.log").open("a") as log:
            print(f"== started at {self.rig.now():.3f}", file=log, flush=True)
            line = [str(word) for word in (self.binary, *words)]
            environment = dict(self.rig.environment)
            if self.rig.hang_library:
                environment |= {"LD_PRELOAD": str(self.rig.hang_library), "HANG_WHILE": str(self._hang_flag)}
            pipe = _full_pipe() if self.is_unread else ()
            self._child = subprocess.Popen(
                line + ["--log=debug"] * self.is_unread,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=pipe[1] if pipe else log,
                # With the reading end too, so that its writes wait instead of failing.
                pass_fds=pipe,
                env=environment,
            )
            for end in pipe:
                os.close(end)

    @contextmanager
    def hung(self) -> Iterator[None]:
        """No fsync that it begins in the block returns before the end."""
        self._hang_flag.touch()
        with self.rig.during(self.name, "hung"):
            yield
        self._hang_flag.unlink()

    def wait_until_it_fails(self, cause: str) -> None:
        child = self._child
        assert child
        wait_for(f"{self.name} to exit", lambda: child.poll() is not None)
        self._child = None
        said = (self.rig.folder / f"{self.name}.log").read_text().rpartition("== started at")[2]
        if child.returncode <= 0 or cause not in said:
            self.rig.note(self.name, "failure", why=f"exited with {child.returncode}, and should have said `{cause}`")

    @contextmanager
    def frozen(self) -> Iterator[None]:
        if self._child:
            self.send(signal.SIGSTOP)
            os.waitid(os.P_PID, self._child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        self.send(signal.SIGCONT)

    def send(self, number: signal.Signals) -> None:
        if self._child:
            self._child.send_signal(number)

    def is_running(self) -> bool:
        return self._child is not None

    def stop(self, number: signal.Signals = signal.SIGKILL, signalled: bool = False) -> None:
        if not self._child:
            return
        if not signalled and self._child.poll() is not None:
            self.rig.note(self.name, "failure", why=f"exited by itself with {self._child.returncode}")
        child = self._child
        if not signalled:
            child.send_signal(number)
        wait_for(f"{self.name} to stop", lambda: child.poll() is not None)
        self._child = None

    def times_logged(self, words: str) -> int:
        log = self.rig.folder / f"{self.name}.log"
        return log.read_bytes().count(words.encode()) if log.exists() else 0

    def check_log(self) -> None:
        """Owners that compare digests mend what their streams left out, which would hide such a fault."""
        if self.times_logged("a saved change was missing here"):
            self.rig.note(self.name, "failure", why="it lacked a saved change until it compared digests")
        if self.times_logged(SET_APART) and not any(e.who == self.name and e.op == "damage" for e in self.rig.entries):
            self.rig.note(self.name, "failure", why="it gave up a log that nobody had harmed")

    def damage(self, pattern: str, chance: Random) -> None:
        """Flips one byte in each of up to three files of the stopped process."""
        files = sorted(path for path in self.data.glob(pattern) if path.is_file() and path.stat().st_size)
        for path in chance.sample(files, min(3, len(files))):
            data = bytearray(path.read_bytes())
            offset = chance.randrange(max(1, len(data.rstrip(b"\0"))))
            data[offset] ^= 0xFF
            path.write_bytes(data)
            self.rig.note(self.name, "damage", path=str(path), offset=offset)

    def ravage(self, chance: Random) -> None:
        """Overwrites a long run of, cuts short or removes a large file in two folders of the stopped process."""
        folders = defaultdict(list)
        for path in sorted(self.data.rglob("*")):
            if path.is_file() and path.stat().st_size > 4096:
                parts = path.relative_to(self.data).parts
                folders[parts[: 2 if parts[0] == "store" else 1]].append(path)
        for paths in chance.sample(list(folders.values()), 2):
            path, how = chance.choice(paths), chance.choice(["overwrite", "overwrite", "cut", "remove"])
            data = path.read_bytes()
            start = chance.randrange(max(1, len(data.rstrip(b"\0"))))
            end = min(len(data), start + chance.choice([4096, 100_000]))
            if how == "remove":
                path.unlink()
            else:
                path.write_bytes(data[:start] + (b"" if how == "cut" else chance.randbytes(end - start) + data[end:]))
            self.rig.note(self.name, "damage", path=str(path), how=how, offset=start, end=end)

    def damage_bytes(self, marker: bytes) -> bool:
        """Flips one bit in each copy of the marker, in whichever files of the stopped process have one."""
        found = False
        for path in filter(Path.is_file, self.data.rglob("*")):
            if marker in (data := path.read_bytes()):
                path.write_bytes(data.replace(marker, bytes([marker[0] ^ 1]) + marker[1:]))
                self.rig.note(self.name, "damage", path=str(path), offset=data.index(marker))
                found = True
        return found

    def verify(self) -> None:
        self.stop(signal.SIGTERM)
        done = self.rig.command("verify", self.data, binary=self.binary)
        self.rig.note(self.name, "verify", code=done.returncode, said=(done.stdout + done.stderr).decode())
