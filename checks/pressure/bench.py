"""A cluster with slow disks and capped links, devices that bring backlogs, and bystanders who time their requests."""

import contextlib
import itertools
import os
import pty
import subprocess
import termios
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from network import Link
from processes import Device, Node
from rig import Rig
from waits import Repeating, need, now, shell, side_by_side, timed


class Figure(NamedTuple):
    what: str
    value: float
    # The target, if there is one.
    most: float | None = None

    def is_missed(self) -> bool:
        return self.most is not None and self.value > self.most


class Backlog(NamedTuple):
    objects: int
    object_bytes: int
    # How many objects are written as one batch.
    batch: int

    def bytes(self) -> int:
        """With about what a change takes besides its payload."""
        return self.objects * (self.object_bytes + 150)


@dataclass
class Seen:
    saves: list[float] = field(default_factory=list)
    syncs: list[float] = field(default_factory=list)
    not_ready: set[str] = field(default_factory=set)

    def figures(self) -> list[Figure]:
        return [
            Figure("another space's longest save, s", max(self.saves), 0.6),
            Figure("its longest sync, s", max(self.syncs), 1),
            Figure("nodes that were not ready", len(self.not_ready), 0),
        ]


class Bench(Rig):
    def start_slow(self, fsync_ms: float, disk_mb_s: int = 0, flags: Sequence[object] = ()) -> list[Node]:
        library = self.folder / "slow_disk.so"
        shell("cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("slow_disk.c"), "-o", library)
        settings = {"LD_PRELOAD": library, "FSYNC_US": int(fsync_ms * 1000), "DISK_MB_S": disk_mb_s}
        for node in self.nodes or self.init(3, flags):
            node.environment = {name: str(value) for name, value in settings.items()}
        return self.start()

    def links_between_nodes(self) -> dict[tuple[int, int], Link]:
        """One for each node that follows and each that ships. Call it before they start, and shape them later."""
        links = {}
        for follower, shipper in itertools.permutations(self.init(3), 2):
            link = links[follower.index, shipper.index] = Link(buffer=256 << 10)
            link.carry(follower, [shipper])
        return links

    def crowd(self, count: int, is_in_one_space: bool = False) -> list[Device]:
        spaces = [self.space if is_in_one_space else self.new_space(f"crew{number}") for number in range(count)]
        return [self.device(f"crowd{number}", [], [space]) for number, space in enumerate(spaces)]

    @contextlib.contextmanager
    def bystanders(self) -> Iterator[Seen]:
        """A writer and a reader in a space of their own. Each `sync` has to bring what was saved before it."""
        space, seen = self.new_space("bystanders"), Seen()
        writer, reader = (self.device(name, ["order"], [space]) for name in ("writer", "reader"))
        saved = [writer.save("order", {"n": 0})["id"]]

        def save() -> None:
            seen.saves.append(timed(lambda: saved.append(writer.save("order", {"n": len(saved)})["id"])))

        def sync() -> None:
            last = saved[-1]
            seen.syncs.append(timed(reader.sync))
            need(reader.has(last), "a sync brings what was saved before it")

        def look() -> None:
            seen.not_ready |= {node.name for node in self.running() if not node.is_ready()}

        with Repeating(0.05, save), Repeating(0.2, sync), Repeating(0.2, look):
            time.sleep(1)
            yield seen

    def on_a_terminal(self, *words: object) -> str:
        """Runs a command that has no reason to fail, and gives all that it has drawn."""
        screen, terminal = pty.openpty()
        termios.tcsetwinsize(terminal, (24, 160))
        line, drawn = [str(word) for word in (self.program, *words)], b""
        with subprocess.Popen(line, stdout=terminal, stderr=terminal, env={"TERM": "xterm"}) as command:
            os.close(terminal)
            # Reading fails once the command has ended.
            with contextlib.suppress(OSError):
                while more := os.read(screen, 4096):
                    drawn += more
        os.close(screen)
        need(command.returncode == 0, f"`instep {words[0]}` succeeds")
        return drawn.decode(errors="replace")

    def audit(self, crowd: Sequence[Device], objects_each: int) -> None:
        need(self.is_healthy(120), "the cluster is healthy afterwards")
        spaces = [device.base.rpartition("/")[2] for device in crowd]
        for node, space in itertools.product(self.nodes, set(spaces)):
            need(node.space(space)["objects"] == objects_each * spaces.count(space), f"{node.name} has all")


def give(crowd: Sequence[Device], backlog: Backlog) -> None:
    """Pauses the devices, and has each write the backlog."""

    def fill(device: Device) -> None:
        device.ok("PUT", device.base, {"types": [], "on_demand": ["log"]})
        device.sync()
        device.ok("PUT", "/v1/pace", {"pace": "paused"})
        device.fill("log", *backlog)

    side_by_side(fill, crowd, 4)


def bring(crowd: Sequence[Device], meanwhile: Callable[[], object] = lambda: None) -> float:
    """Lets the devices upload, and gives the seconds until all is saved."""
    began, left = now(), list(crowd)
    for device in crowd:
        device.ok("PUT", "/v1/pace", {"pace": "live"})
    while left := list(itertools.dropwhile(Device.is_saved, left)):
        need(now() < began + 600, "the backlogs are saved")
        meanwhile()
        time.sleep(0.02)
    return now() - began
