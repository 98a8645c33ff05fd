"""Real nodes, each reached only through proxies, and the operator's commands."""

import http.client
import json
import re
import shutil
from contextlib import closing
from pathlib import Path

from network import HOST, Network, Port, Proxy
from record import NO_ANSWER, OK
from rig import Process, Rig, Stalled, wait_for

MOST_NODES = 13
# The spares that the disasters need: one to replace a node, and three for a rebuild.
LAST_SPARES = 4
# Labels of copies of a node's folder: one of any age, one made just now, and one made under the map in force.
OLD_COPY = ".old"
NEW_COPY = ".new"
BACKUP = ".backup"


class Node(Process):
    def __init__(self, rig: Rig, network: Network, number: int, flags: list[str]) -> None:
        super().__init__(rig, f"node-{number}")
        self.number = number
        self.flags = flags
        self.listen = Port()
        self.http = Port()
        self.front = network.proxy(self.listen)
        self.routes: dict[Node, Proxy] = {}

    def start(self, *flags: str) -> None:
        cluster = self.rig.folder / "cluster"
        self.spawn(
            *("node", "run", "--cluster", cluster / "cluster.toml", "--key", cluster / f"{self.name}.key"),
            *("--data", self.data, "--listen", self.listen, "--http", self.http, *flags),
            # With more than two, a large commit is indexed on several.
            f"--threads={1 + self.number % 2 * 3}",
            *self.flags,
            *(f"--route={peer.front.port}={proxy.port}" for peer, proxy in self.routes.items()),
        )

    def copy(self, label: str) -> Path:
        return self.rig.folder / (self.name + label)

    def back_up(self, label: str) -> None:
        """As an atomic snapshot of the file system would."""
        shutil.rmtree(self.copy(label), ignore_errors=True)
        with self.frozen():
            shutil.copytree(self.data, self.copy(label))

    def wipe(self) -> None:
        self.stop()
        shutil.rmtree(self.data)

    def put_back(self, label: str) -> None:
        self.wipe()
        shutil.copytree(self.copy(label), self.data)

    def roll_back(self, label: str) -> None:
        """As a snapshot does it: the file whose birth time would show a copy stays the same file."""
        self.stop()
        (mark,), (old_mark,) = self.data.glob("born-*"), self.copy(label).glob("born-*")
        for path in set(self.data.iterdir()) - {mark}:
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        mark.rename(self.data / old_mark.name)
        shutil.copytree(self.copy(label), self.data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("born-*"))

    def ask(self, path: str) -> tuple[int, str]:
        try:
            with closing(http.client.HTTPConnection(HOST, self.http.number, timeout=5)) as connection:
                connection.request("GET", path)
                response = connection.getresponse()
                return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return NO_ANSWER, ""

    def get(self, path: str) -> str | None:
        """The body of a 200, or None."""
        status, body = self.ask(path)
        return body if status == OK else None

    def is_whole(self) -> bool:
        """The manual's test of whether a node still counts as having lost data."""
        return self.get("/readyz") is not None

    def wait_until_whole(self) -> None:
        try:
            wait_for(f"{self.name} to be ready", self.is_whole)
        except Stalled as error:
            raise Stalled(f"{error}, which says {self.ask('/readyz')}") from None

    def relayed(self, space_ids: list[str]) -> int:
        """How many devices' streams it serves beyond those of the spaces that it owns."""
        streams = re.search(r"^instep_subscriptions (\d+)", self.get("/metrics") or "", re.MULTILINE)
        owned = sum(json.loads(body)["devices"] for space in space_ids if (body := self.get(f"/v1/spaces/{space}")))
        return max(0, int(streams[1]) - owned) if streams else 0

    def digest(self, space_id: str) -> str | None:
        body = self.get(f"/v1/spaces/{space_id}")
        return json.loads(body)["digest"] if body else None


class Cluster:
    def __init__(self, rig: Rig, relays: bool) -> None:
        self.rig = rig
        self.relays = relays
        self.least = 6 if relays else 3
        self.network = Network()
        self.folder = rig.folder / "cluster"
        self.file = self.folder / "cluster.toml"
        flags = ["--serve-mbit-s=1"] * relays
        everyone = [Node(rig, self.network, number, flags) for number in range(MOST_NODES)]
        for node in everyone:
            node.routes = {peer: self.network.proxy(peer.listen) for peer in everyone if peer is not node}
        self.nodes, self.spare = everyone[: self.least], everyone[self.least :]

    def start(self) -> None:
        self.rig.must("cluster", "init", self.folder, *(f"--node={node.front.port}" for node in self.nodes))
        for node in self.nodes:
            node.start()
        self.wait_until_whole()

    def wait_until_whole(self) -> None:
        for node in self.nodes:
            node.wait_until_whole()

    def open_after_two_losses(self) -> None:
        """The third owner may have missed a revocation, so the spaces must stay closed until an operator has looked."""
        self.wait_until_whole()
        if not json.loads(self.rig.must("cluster", "status", self.folder, "--json"))["closed_spaces"]:
            raise Stalled("two owners have lost data together, and `cluster status` lists no closed space")
        self.operate("open")
        self.wait_until_whole()

    def owners(self, space_id: str) -> list[Node]:
        return [node for node in self.nodes if node.digest(space_id)]

    def back_up(self) -> None:
        for node in self.nodes:
            node.back_up(BACKUP)

    def operate(self, verb: str, *words: object) -> None:
        self.rig.must("cluster", verb, self.folder, *words)

    def replace(self, lost: Node, *flags: str, **asked: object) -> bool:
        """Asks for a spare to take the node's place, and starts it if that is granted."""
        words = ("cluster", "replace-node", self.folder, lost.number, "--address", self.spare[0].front.port)
        if granted := self.rig.attempt("replace", *words, "--no-wait", *flags, **asked):
            lost.stop()
            self.nodes.remove(lost)
            self.admit()
        return granted

    def has_spare(self) -> bool:
        return len(self.spare) > LAST_SPARES

    def rebuild(self) -> None:
        """Every node is lost, and three spares take over."""
        for node in self.nodes:
            node.wipe()
        self.nodes = []
        self.operate("rebuild", "--yes", *(node.front.port for node in self.spare[:3]))
        for _ in range(3):
            self.admit()
        self.wait_until_whole()

    def admit(self) -> None:
        node = self.spare.pop(0)
        node.binary = self.rig.binary
        node.start()
        self.nodes.append(node)

    def finish_moving(self) -> None:
        self.operate("status", "--wait", 100)
        self.back_up()
        for node in self.nodes:
            if not node.copy(OLD_COPY).exists():
                node.back_up(OLD_COPY)

    def space(self, *words: object) -> str:
        return self.rig.must("space", *words, "--cluster", self.file, "--admin", self.folder / "admin.key")
