"""Real nodes, each reached only through proxies, and the operator's commands."""

import http.client
import json
import re
import shutil
from contextlib import closing

from network import HOST, Network, Port, Proxy
from rig import Process, Rig, wait_for

MOST_NODES = 9
# Labels of copies of a node's folder: one of any age, and one made under the map in force.
OLD_COPY = ".old"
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
            *("--data", self.data, "--listen", self.listen, "--http", self.http, "--threads", 1, *flags),
            *self.flags,
            *(f"--route={peer.front.port}={proxy.port}" for peer, proxy in self.routes.items()),
        )

    def back_up(self, label: str) -> None:
        self.stop()
        shutil.rmtree(self.data.with_suffix(label), ignore_errors=True)
        shutil.copytree(self.data, self.data.with_suffix(label))
        self.start()
        wait_for(f"{self.name} to be ready", self.is_whole)

    def wipe(self) -> None:
        self.stop()
        shutil.rmtree(self.data)

    def put_back(self, label: str) -> None:
        self.wipe()
        shutil.copytree(self.data.with_suffix(label), self.data)

    def get(self, path: str) -> str | None:
        """The body of a 200, or None."""
        try:
            with closing(http.client.HTTPConnection(HOST, self.http.number, timeout=5)) as connection:
                connection.request("GET", path)
                response = connection.getresponse()
                return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None

    def is_whole(self) -> bool:
        """The manual's test of whether a node still counts as having lost data."""
        return self.get("/readyz") is not None and "\ninstep_missing_payloads 0\n" in (self.get("/metrics") or "")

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
        self.least = 5 if relays else 3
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
            wait_for(f"{node.name} to be ready", node.is_whole)

    def back_up(self) -> None:
        for node in self.nodes:
            node.back_up(BACKUP)

    def operate(self, verb: str, *words: object) -> None:
        self.rig.must("cluster", verb, self.folder, *words)

    def space(self, *words: object) -> str:
        return self.rig.must("space", *words, "--cluster", self.file, "--admin", self.folder / "admin.key")
