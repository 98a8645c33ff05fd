"""Random changes of the map, whose commands run in the background while a drill strikes."""

import subprocess
import time
from collections.abc import Callable
from typing import NamedTuple

from load.drills import folders
from load.drills.cluster import ZONES
from load.drills.folders import Copy
from load.drills.patience import wait_for
from load.drills.stage import Stage
from processes import Node
from waits import need

Words = list[object]


class Command(NamedTuple):
    words: Words
    process: subprocess.Popen[str]
    began: float


class MapChanges:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.cluster, self.dice = stage, stage.cluster, stage.dice
        # A node that a drill keeps away for several changes.
        self.sleeper: Node | None = None
        self._addresses = {node.index: node.address for node in stage.nodes}
        self._first_owners = self.cluster.owners()

    def awake(self) -> list[Node]:
        return [node for node in self.stage.nodes if node is not self.sleeper]

    def choose(self) -> Words:
        cluster, dice, filed = self.cluster, self.dice, self.cluster.filed()
        nodes = [node.index for node in self.awake() if node.index in filed]
        zones = [[index for index in nodes if filed[index]["zone"] == zone] for zone in ZONES]
        some, space = dice.sample(nodes, dice.randint(1, 4)), dice.choice(self.stage.world.all_spaces[:2])
        match dice.choice(["resize", "resize", "replace", "replace", "move", "move", "address", "rebalance"]):
            case "resize" if len(nodes) > self.stage.world.options.nodes:
                return cluster.words("remove-node", *(dice.choice(zone) for zone in zones if len(zone) > 2))
            case "resize":
                return cluster.words("add-node", *(f"{cluster.new_address()}@{dice.choice(ZONES)}" for _ in some))
            case "replace":
                return cluster.words("replace-node", *(f"{old}={cluster.new_address()}" for old in some))
            case "address":
                return cluster.words("set-address", some[0], cluster.new_address())
            case "rebalance" if len(nodes) == len(filed):
                return cluster.words("rebalance")
        # Every other move goes back to where the space was.
        owners, present = self._first_owners[space], cluster.owners()[space]
        if present == owners or not set(nodes) >= set(owners):
            self._first_owners[space], owners = present, [dice.choice(zone) for zone in zones]
        return ["space", "move", space, "--to", ",".join(map(str, owners)), *self.stage.rig.admin]

    def begin(self, words: Words) -> Command:
        return Command(words, self.cluster.begin(words), time.time())

    def _follow_the_file(self) -> None:
        """Starts new nodes, and restarts those that have another address."""
        for index, filed in self.cluster.filed().items():
            if self._addresses.get(index) != filed["address"]:
                self._addresses[index] = filed["address"]
                self.cluster.stop(*(node for node in self.stage.nodes if node.index == index))
                self.cluster.admit(index)

    def wait_for(self, what: str, holds: Callable[[], object]) -> None:
        def step() -> object:
            self._follow_the_file()
            return holds()

        wait_for(what, step)

    def linger(self, most: float = 2) -> None:
        end = time.monotonic() + self.dice.uniform(0, most)
        self.wait_for("time has passed", lambda: time.monotonic() > end)

    def await_a_moment(self) -> None:
        """Mostly the one at which some node enters a stage, since the seal is too short to be hit by chance."""
        sign = self.dice.choice([b"lane=Some(Moving)", b"lane=Some(Moving)", b"entering a new stage", None])
        if sign is None:
            return self.linger()
        end = time.monotonic() + 4
        with self.dice.choice(self.awake()).log_file.open("rb") as lines:
            lines.read()
            while time.monotonic() < end and sign not in lines.read():
                self._follow_the_file()
                time.sleep(0.003)

    def victims(self, most: int) -> list[Node]:
        self.await_a_moment()
        return self.dice.sample(self.awake(), self.dice.randint(1, most))

    def end(self, command: Command, may_fail: bool = False) -> bool:
        self.wait_for(f"{command.words[1]} ends", lambda: command.process.poll() is not None)
        code, said = command.process.returncode, command.process.communicate()[0][-700:]
        self.stage.note("map change", t0=command.began, words=list(map(str, command.words)), code=code, said=said)
        need(code == 0 or may_fail, f"{command.words} succeeds: {said}")
        return code == 0

    def end_or_repeat(self, command: Command) -> None:
        """A command may give up while nodes are away. Once they are back, it has to work."""
        if not self.end(command, may_fail=True):
            self.wait_for("all copies are back", lambda: not self.cluster.status()["spaces_lacking_a_copy"])
            self.end(self.begin(command.words))

    def scrap_the_leavers(self) -> None:
        filed = self.cluster.filed()
        self.cluster.scrap(node for node in self.awake() if node.index not in filed)

    def settle(self) -> None:
        cluster = self.cluster
        self.wait_for("the cluster is healthy", lambda: cluster.status()["healthy"])
        self.scrap_the_leavers()
        dead = [node.name for node in self.stage.nodes if not node.is_running()]
        self.stage.note("settled", version=cluster.status()["map_version"], filed=cluster.file()["version"], dead=dead)
        folders.take(self.dice.choice(self.stage.nodes), Copy.OLD)
