"""What all faults are made of. Each fault heals before it returns, and at most one node at a time has lost data."""

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from random import Random

from cluster import Cluster, Node
from device import Client, Device
from load import RECEIPT, User
from network import Link, Proxy
from rig import PATIENCE


@dataclass
class Cast:
    """`users` work on `devices` all the time. The others act only when a fault asks them to."""

    devices: list[Device]
    users: list[User]
    # Writes, and records its events.
    prober: User
    # Only reads.
    watcher: Client
    # Writes where no device keeps a copy.
    courier: User
    # Enrols a new device in that space.
    welcome: Callable[[str], User]


class Moves:
    def __init__(self, cluster: Cluster, cast: Cast, chance: Random) -> None:
        self.cluster = cluster
        self.rig = cluster.rig
        self.cast = cast
        self.random = chance
        self._last_cut: dict[Proxy, object] = {}

    def _linger(self, most: float = 2) -> None:
        time.sleep(self.random.uniform(most / 4, most))

    def _node(self) -> Node:
        node = self.random.choice(self.cluster.nodes)
        self.rig.note(node.name, "chosen")
        return node

    def _welcome(self) -> User:
        return self.cast.welcome(self.random.choice(sorted(self.cast.devices[0].spaces)))

    def _restarting(self, device: Device) -> AbstractContextManager[None]:
        return self.rig.during(device.name, "restart")

    def _dismiss(self, client: Client) -> None:
        client.wait_until_nothing_is_unsaved()
        self.rig.note(client.device.name, "dismiss", client.space)
        client.device.verify()

    def _probe(self) -> None:
        prober = self.cast.prober
        with self.rig.during(prober.client.device.name, "must_save", prober.client.space):
            prober.create(RECEIPT, int(PATIENCE * 1000))

    @contextmanager
    def _without_load(self) -> Iterator[None]:
        with ExitStack() as turns:
            for user in self.cast.users:
                turns.enter_context(user.turn)
            yield

    @contextmanager
    def _isolated(self, nodes: list[Node], from_devices: bool) -> Iterator[None]:
        """May overlap with another isolation."""
        link = self.random.choice([Link.SILENT, Link.RESETTING])
        proxies = [node.front for node in nodes if from_devices]
        proxies += [proxy for node in nodes for peer in node.routes for proxy in (node.routes[peer], peer.routes[node])]
        cut = object()
        for proxy in proxies:
            proxy.link = link
            self._last_cut[proxy] = cut
        yield
        for proxy in proxies:
            if self._last_cut[proxy] is cut:
                proxy.link = Link.OPEN

    @contextmanager
    def _devices_offline(self) -> Iterator[None]:
        for node in self.cluster.nodes:
            node.front.link = Link.SILENT
        yield
        self.cluster.network.heal()
