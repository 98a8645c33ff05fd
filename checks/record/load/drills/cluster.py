"""The nodes of a run of drills, and the commands of their operator."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterable, Iterator

from load.drills.patience import PATIENCE, wait_for
from load.world import World
from processes import FIRST_NODE_PORT, HOST, Node, Process
from record import Json
from rig import Ran
from waits import need

ZONES = ("z0", "z1", "z2")


@contextlib.contextmanager
def frozen(*processes: Process) -> Iterator[None]:
    running = [process for process in processes if process.is_running()]
    for process in running:
        process.pause()
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    yield
    for process in running:
        process.resume()


class Cluster:
    def __init__(self, world: World) -> None:
        self._world, self._rig = world, world.rig
        self.nodes = world.nodes
        self._ports = itertools.count(FIRST_NODE_PORT + len(self.nodes))

    def new_address(self) -> str:
        return f"{HOST}:{next(self._ports)}"

    def attempt(self, *words: object) -> Ran:
        began, ran = time.time(), self._rig.attempt(*words, limit=900)
        said = {"err": ran.error[-700:], "out": ran.out[-300:], "what": [str(word) for word in words[:2]]}
        self._world.record.add("operator", t0=began, code=ran.code, skew=0, is_cut=False, **said)
        return ran

    def must(self, *words: object) -> str:
        """Runs a command that has no reason to fail, and gives its output."""
        ran = self.attempt(*words)
        need(ran.code == 0, f"{words[:2]} succeeds: {ran}")
        return ran.out

    def words(self, verb: str, *rest: object) -> list[object]:
        return ["cluster", verb, self._rig.cluster, *rest]

    def operate(self, verb: str, *rest: object) -> str:
        return self.must(*self.words(verb, *rest))

    def in_space(self, *words: object) -> str:
        return self.must("space", *words, *self._rig.admin)

    def begin(self, words: list[object]) -> subprocess.Popen[str]:
        """Starts a command in the background. Its output has to fit in a pipe."""
        line = [str(word) for word in (self._rig.program, *words)]
        return subprocess.Popen(
            line, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def status(self) -> Json:
        return dict(json.loads(self.operate("status", "--json")))

    def file(self) -> Json:
        return tomllib.loads(self._rig.map.read_text())

    def filed(self) -> dict[int, Json]:
        """The nodes of the cluster file."""
        return {node["index"]: node for node in self.file()["node"]}

    def spaces(self) -> dict[str, Json]:
        return {space["id"]: space for space in json.loads(self.in_space("list", "--json"))}

    def owners(self) -> dict[str, list[int]]:
        return {space: listed["owners"] for space, listed in self.spaces().items()}

    def await_health(self) -> None:
        self.operate("status", "--wait", PATIENCE)

    def await_ready(self, nodes: Iterable[Node] = ()) -> None:
        """That is the manual's test of whether a node still counts as having lost data."""
        for node in list(nodes or self.nodes):
            wait_for(f"{node.name} is ready", node.is_ready)

    def admit(self, index: int) -> Node:
        """Starts a node at the address that the cluster file has for it, with a copy of that file."""
        while len(self._rig.nodes) <= index:
            self._world.equip(self._rig.new_node())
        node = self._rig.nodes[index]
        node.address = self.filed()[index]["address"]
        shutil.copy(self._rig.map, node.map)
        node.start()
        if node not in self.nodes:
            self.nodes.append(node)
        return node

    def scrap(self, nodes: Iterable[Node]) -> None:
        for node in list(nodes):
            node.wipe()
            self.nodes.remove(node)

    def replace(self, lost: Node, *flags: str) -> Ran:
        """Asks for a new node to take its place, and starts that if it is granted."""
        ran = self.attempt(
            *self.words("replace-node", lost.index, "--address", self.new_address(), "--no-wait", *flags)
        )
        if ran.code == 0:
            self.scrap([lost])
            self.admit(max(self.filed()))
        return ran

    def hand_out_the_file(self) -> None:
        for node in self.nodes:
            shutil.copy(self._rig.map, node.map)

    def kill(self, *processes: Process, number: signal.Signals = signal.SIGKILL) -> None:
        """Notes those that have failed by themselves."""
        for process in processes:
            if not process.is_running() and process.exit_code() not in (0, -signal.SIGKILL, -signal.SIGTERM):
                log = process.log_file.read_text(errors="replace")[-600:]
                self._world.record.add("died", who=process.name, code=process.exit_code(), log=log)
            process.send(number)
        for process in processes:
            process.resume()
            process.exit_code()

    def stop(self, *processes: Process) -> None:
        self.kill(*processes, number=signal.SIGTERM)

    def bounce(self, *nodes: Node, seconds: float = 0) -> None:
        self.kill(*nodes)
        time.sleep(seconds)
        for node in nodes:
            node.start()
