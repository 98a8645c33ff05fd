"""The faults. Each heals before it returns, and none goes beyond what the manual says is survived."""

import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from cluster import OLD_COPY, Cluster, Node
from device import Client, Device
from load import RECEIPT, User
from network import Link
from rig import PATIENCE, Stalled

# Replacing a dead node can wait 30 s for it, so only a run with this long left tries.
SECONDS_TO_REPLACE = 60
SECONDS_TO_RELAY = 5


class Faults:
    """`prober` writes and `watcher` reads only when asked to, and `welcome` enrols a new device."""

    def __init__(
        self,
        cluster: Cluster,
        devices: list[Device],
        prober: User,
        watcher: Client,
        welcome: Callable[[], User],
        seed: int,
    ) -> None:
        self.cluster = cluster
        self.rig = cluster.rig
        self.devices = devices
        self.prober = prober
        self.watcher = watcher
        self.welcome = welcome
        self.random = random.Random(seed)
        # The node around whose upgrade another joins and is removed on the old binary. A spare is kept until then.
        self.outdated_leaves_after: Node | None = None

    def play(self, seconds: float) -> None:
        end = self.rig.now() + seconds
        for node in self.cluster.nodes:
            node.back_up(OLD_COPY)
        self.cluster.back_up()
        for fault in (self.revoke, self.lose_quorum, self.lose_machine, self.kill_watcher):
            self._play(fault)
        deck: list[Callable[[], None]] = []
        outdated, first_nodes = self._outdated(), list(self.cluster.nodes)
        pause = seconds / (len(outdated) + 1)
        self.outdated_leaves_after = self.random.choice(first_nodes) if outdated else None
        while self.rig.now() < end or outdated:
            if outdated and end - self.rig.now() < len(outdated) * pause:
                if (process := outdated.pop(0)) is self.outdated_leaves_after:
                    self._play(self.remove_outdated)
                self._upgrade(process)
                continue
            if not deck:
                deck = [self.kill, self.pause, self.cut_off, self.cut_at_random, self.lose_quorum, self.revoke]
                deck += [self.wipe, self.rewind, self.rewind_unannounced, self.restart_all, self.lose_machine]
                deck += [self.kill_devices, self.kill_devices, self.kill_watcher, self.resize, self.resize]
                deck += [self.replace] * (end - self.rig.now() > SECONDS_TO_REPLACE)
                self.random.shuffle(deck)
            self._play(deck.pop())
        if missed := {node.name for node in first_nodes + self.cluster.nodes if node.binary != self.rig.binary}:
            raise Stalled(f"the load is ending, and these were never upgraded: {', '.join(sorted(missed))}")

    def _play(self, fault: Callable[[], None]) -> None:
        relayed = self._relayed()
        print(f"{self.rig.now():6.1f} s  {fault.__name__}" + f", with {relayed} on relays" * bool(relayed), flush=True)
        with self.rig.during("operator", "fault", name=fault.__name__, relayed=relayed):
            fault()
            self.cluster.wait_until_whole()
        self._linger(0.5)

    def _relayed(self) -> int:
        """How many streams are on relays. If there are to be any, it gives them some seconds to form."""
        spaces, deadline = list(self.devices[0].spaces.values()), self.rig.now() + SECONDS_TO_RELAY
        while self.cluster.relays and self.rig.now() < deadline:
            if relayed := sum(node.relayed(spaces) for node in self.cluster.nodes):
                return relayed
            time.sleep(0.2)
        return 0

    def _outdated(self) -> list[Node | Device]:
        """Two devices go before the nodes and the others after them, so that each version meets the other."""
        devices = self.random.sample(self.devices, len(self.devices))
        order: list[Node | Device] = [*devices[:2], *self.cluster.nodes, *devices[2:]]
        return [process for process in order if process.binary != self.rig.binary]

    def _upgrade(self, process: Node | Device) -> None:
        """As the manual says, except that the old process may be killed. Nodes that join later are new too."""
        if process.binary == self.rig.binary:
            return
        print(f"{self.rig.now():6.1f} s  upgrade {process.name}", flush=True)
        with self._restarting(process):
            process.stop(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
            process.binary = self.rig.binary
            process.start()
        self.cluster.operate("status", "--wait", 100)
        self.cluster.wait_until_whole()

    def _restarting(self, process: Node | Device) -> AbstractContextManager[None]:
        return self.rig.during(process.name, "restart")

    def _linger(self, most: float = 2) -> None:
        time.sleep(self.random.uniform(most / 4, most))

    def _node(self) -> Node:
        node = self.random.choice(self.cluster.nodes)
        self.rig.note(node.name, "chosen")
        return node

    def _leaver(self) -> Node:
        """One that is still waiting for its upgrade gets it first."""
        node = self._node()
        self._upgrade(node)
        return node

    def _probe(self) -> None:
        with self.rig.during(self.prober.client.device.name, "must_save", self.prober.client.space):
            self.prober.create(RECEIPT, int(PATIENCE * 1000))

    def _restore(self, *flags: str) -> None:
        node = self._node()
        node.put_back(OLD_COPY)
        node.start(*flags)

    @contextmanager
    def _isolated(self, nodes: list[Node], from_devices: bool) -> Iterator[None]:
        link = self.random.choice([Link.SILENT, Link.RESETTING])
        for node in nodes:
            for peer, proxy in node.routes.items():
                proxy.link = peer.routes[node].link = link
            if from_devices:
                node.front.link = link
        yield
        self.cluster.network.heal()

    def kill(self) -> None:
        node = self._node()
        node.stop()
        self._probe()
        self._linger()
        node.back_up(OLD_COPY)

    def pause(self) -> None:
        node = self._node()
        node.send(signal.SIGSTOP)
        self._probe()
        self._linger(6)
        node.send(signal.SIGCONT)

    def cut_off(self) -> None:
        with self._isolated([self._node()], from_devices=self.random.random() < 0.5):
            self._probe()
            self._linger(6)

    def cut_at_random(self) -> None:
        for _ in range(3):
            for proxy in self.cluster.network.proxies:
                proxy.link = self.random.choice(list(Link))
            self._linger()
        self.cluster.network.heal()

    def lose_quorum(self) -> None:
        """No node reaches another, while devices reach them all. Then one of them may lose its disk."""
        with self._isolated(self.cluster.nodes, from_devices=False):
            with self.rig.during("operator", "no_quorum"):
                self.prober.create(RECEIPT, 500)
                self._linger(3)
            if self.random.random() < 0.5:
                self.wipe()

    def wipe(self) -> None:
        node = self._node()
        node.wipe()
        node.start()

    def rewind(self) -> None:
        self._restore("--recover")

    def rewind_unannounced(self) -> None:
        self._restore()

    def restart_all(self, losing: Node | None = None) -> None:
        for node in self.cluster.nodes:
            node.send(signal.SIGSTOP)
        for node in self.cluster.nodes:
            node.stop()
        if losing:
            losing.wipe()
        for node in self.cluster.nodes:
            node.start()

    def lose_machine(self) -> None:
        """All stop at once, so whatever was on the lost one alone has had no time to spread."""
        self.restart_all(losing=self._node())

    def kill_devices(self) -> None:
        for device in self.random.sample(self.devices, 3):
            with self._restarting(device):
                device.stop()
                device.start()
            self._linger(0.5)

    def kill_watcher(self) -> None:
        """It has fsynced nothing for a write of its own, and comes back with no node to hide what it has lost."""
        device = self.watcher.device
        self.watcher.sync(PATIENCE)
        self._linger(0.5)
        self.watcher.objects()
        with self._restarting(device):
            device.stop()
            for node in self.cluster.nodes:
                node.front.link = Link.SILENT
            device.start()
        self.watcher.insist("status", "GET", "")
        if not (listed := self.watcher.objects()).ok:
            raise Stalled(f"a restarted device lists nothing: {listed}")
        self.cluster.network.heal()

    def revoke(self) -> None:
        """A new device works a little, and is revoked either while it runs or while it has offline writes."""
        guest = self.welcome()
        client, device = guest.client, guest.client.device
        client.sync(PATIENCE)
        for _ in range(10):
            guest.step()
        offline = self.random.random() < 0.5
        if offline:
            device.stop()
            guest.put()
        with self.rig.during(device.name, "revoke", client.space):
            self.cluster.space("revoke", client.space_id, device.id)
        if offline:
            guest.put()
            device.start()
        guest.create("order", 500)
        for _ in range(10):
            guest.step()
        client.wait_until_nothing_is_unsaved()
        client.objects()
        client.refused()
        device.verify()

    def resize(self) -> None:
        """Adds or removes a node, and kills another while the spaces move."""
        if len(self.cluster.nodes) > self.cluster.least:
            self._remove(self._leaver())
        elif self._has_spare():
            self._add(self.rig.binary)

    def remove_outdated(self) -> None:
        """A node joins on the old binary, sees another upgraded if that is still due, and is removed as it came."""
        upgraded, self.outdated_leaves_after = self.outdated_leaves_after, None
        leaving = self._add(self.cluster.spare[0].binary)
        if upgraded:
            self._upgrade(upgraded)
        if leaving.binary == self.rig.binary:
            raise Stalled(f"{leaving.name} was to be removed on the old binary")
        self._remove(leaving)

    def replace(self) -> None:
        if self._has_spare():
            lost = self._leaver()
            lost.stop()
            self.cluster.nodes.remove(lost)
            address = self.cluster.spare[0].front.port
            self.cluster.operate("replace-node", lost.number, "--address", address, "--no-wait")
            self._admit(self.rig.binary)

    def _has_spare(self) -> bool:
        return len(self.cluster.spare) > (self.outdated_leaves_after is not None)

    def _add(self, binary: Path) -> Node:
        self.cluster.operate("add-node", self.cluster.spare[0].front.port, "--no-wait")
        return self._admit(binary, bouncing=self._node())

    def _remove(self, leaving: Node) -> None:
        self.cluster.operate("remove-node", leaving.number, "--no-wait")
        self._bounce(self._node())
        self.cluster.operate("remove-node", leaving.number)
        leaving.stop()
        self.cluster.nodes.remove(leaving)
        self._finish_moving()

    def _bounce(self, node: Node) -> None:
        self._linger(0.3)
        node.stop()
        node.start()

    def _admit(self, binary: Path, bouncing: Node | None = None) -> Node:
        node = self.cluster.spare.pop(0)
        node.binary = binary
        node.start()
        self.cluster.nodes.append(node)
        if bouncing:
            self._bounce(bouncing)
        self._finish_moving()
        node.back_up(OLD_COPY)
        return node

    def _finish_moving(self) -> None:
        self.cluster.operate("status", "--wait", 100)
        self.cluster.back_up()
