"""A cluster of real processes in three zones, and the commands of its operator."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

ZONES = ("east", "west", "north")
Json = dict[str, Any]


class Broken(Exception):
    """The product has not done what its manual says."""


def expect(holds: object, what: str) -> None:
    if not holds:
        raise Broken(what)


def until(holds: Callable[[], object], what: str, limit: float = 120) -> None:
    deadline = time.monotonic() + limit
    while not holds():
        expect(time.monotonic() < deadline, f"waited {limit:.0f} s in vain until {what}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, program: Path, work: Path, nodes: int) -> None:
        self.program, self.work = program, work
        self.folder = work / "cluster"
        self.file = self.folder / "cluster.toml"
        self.admin = ["--cluster", self.file, "--admin", self.folder / "admin.key"]
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.node_flags: list[str] = []
        # Where each node serves HTTP.
        self.pages: dict[int, str] = {}
        self._children: list[subprocess.Popen[bytes]] = []
        self._reservations: list[socket.socket] = []
        work.mkdir()
        self.operate("init", *(f"--node={self.new_address()}@{ZONES[at % 3]}" for at in range(nodes)))

    def close(self) -> None:
        for child in self._children:
            child.kill()
        for child in self._children:
            child.wait()

    def new_address(self) -> str:
        """One that the system gives to nobody else."""
        reservation = socket.socket()
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservations.append(reservation)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def spawn(self, log: str, *words: object) -> subprocess.Popen[bytes]:
        with (self.work / f"{log}.log").open("ab") as output:
            child = subprocess.Popen([self.program, *map(str, words)], stdout=output, stderr=output)
        self._children.append(child)
        return child

    def run(self, *words: object, code: int = 0) -> str:
        """Gives the command's output, or if it is to fail, its complaint."""
        done = subprocess.run([self.program, *map(str, words)], capture_output=True, text=True, timeout=900)
        expect(done.returncode == code, f"{words[:2]} exits with {done.returncode}: {done.stdout}{done.stderr}")
        return (done.stderr if code else done.stdout).strip()

    def operate(self, command: str, *words: object, code: int = 0) -> str:
        return self.run("cluster", command, self.folder, *words, code=code)

    def operate_with_new_nodes(self, command: str, *words: object) -> list[int]:
        """Runs one command, and starts the nodes that it asks for meanwhile. Gives those."""
        before, version = self.nodes().keys(), self.status()["map_version"]
        operator = self.spawn("operator", "cluster", command, self.folder, *words)
        until(lambda: self.nodes().keys() - before or operator.poll() is not None, "the file has the new nodes")
        new, status = sorted(self.nodes().keys() - before), self.status()
        expect((status["map_version"], status["moving_to_version"]) == (version, None), "it has not waited for them")
        self.start(new)
        expect(operator.wait(300) == 0, f"{command} fails: {(self.work / 'operator.log').read_text()}")
        return new

    def nodes(self) -> dict[int, Json]:
        """Those of the cluster file."""
        return {node["index"]: node for node in tomllib.loads(self.file.read_text())["node"]}

    def start(self, nodes: Iterable[int]) -> None:
        """Each machine gets the cluster file as it is now."""
        for node in nodes:
            shutil.copy(self.file, self.work / f"{node}.toml")
            self.restart([node])

    def restart(self, nodes: Iterable[int]) -> None:
        """With the cluster files that they had."""
        for node in nodes:
            file = self.work / f"{node}.toml"
            files = ["--cluster", file, "--key", self.folder / f"node-{node}.key", "--data", self.work / str(node)]
            self.pages[node] = self.pages.get(node) or self.new_address()
            flags = ["--threads", 1, "--http", self.pages[node], *self.node_flags]
            self.running[node] = self.spawn(f"node-{node}", "node", "run", *files, *flags)

    def kill(self, nodes: Iterable[int], cleanly: bool = False) -> None:
        children = [self.running.pop(node) for node in list(nodes)]
        for child in children:
            (child.terminate if cleanly else child.kill)()
        for child in children:
            child.wait()

    def freeze(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            self.running.pop(node).send_signal(signal.SIGSTOP)

    @contextlib.contextmanager
    def paused(self, nodes: Iterable[int]) -> Iterator[None]:
        children = [self.running[node] for node in nodes]
        for child in children:
            child.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        for child in children:
            child.send_signal(signal.SIGCONT)

    def status(self, *words: object) -> Json:
        status: Json = json.loads(self.operate("status", "--json", *words))
        return status

    def wait_until_healthy(self) -> None:
        self.operate("status", "--wait", 120)

    def spaces(self) -> dict[str, Json]:
        return {space["id"]: space for space in json.loads(self.run("space", "list", "--json", *self.admin))}

    def owners(self) -> dict[str, list[int]]:
        return {space: listed["owners"] for space, listed in self.spaces().items()}
