"""Failures of processes and links, revocations, and changes of map."""

import signal
from collections.abc import Callable

from cluster import OLD_COPY, Node
from load import RECEIPT
from moves import Moves
from network import Link
from rig import Stalled


class Faults(Moves):
    def _restore(self, *flags: str) -> None:
        node = self._node()
        node.put_back(OLD_COPY)
        node.start(*flags)

    def kill(self) -> None:
        node = self._node()
        node.stop()
        self._probe()
        self._linger()
        node.back_up(OLD_COPY)
        node.start()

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
                proxy.link = self.random.choice([Link.OPEN, Link.SILENT, Link.RESETTING])
            self._linger()
        self.cluster.network.heal()

    def lose_quorum(self) -> None:
        """No node reaches another, while devices reach them all. Then one of them may lose its disk."""
        with self._isolated(self.cluster.nodes, from_devices=False):
            with self.rig.during("operator", "no_quorum"):
                self.cast.prober.create(RECEIPT, 500)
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
        for device in self.random.sample(self.cast.devices, 3):
            with self._restarting(device):
                device.stop()
                device.start()
            self._linger(0.5)

    def kill_watcher(self) -> None:
        """It has fsynced nothing for a write of its own, and comes back with no node to hide what it has lost."""
        device = self.cast.watcher.device
        self.cast.watcher.catch_up()
        self._linger(0.5)
        self.cast.watcher.objects()
        with self._restarting(device):
            device.stop()
            for node in self.cluster.nodes:
                node.front.link = Link.SILENT
            device.start()
        self.cast.watcher.insist("status", "GET", "")
        if not (listed := self.cast.watcher.objects()).ok:
            raise Stalled(f"a restarted device lists nothing: {listed}")
        self.cluster.network.heal()

    def revoke(self) -> None:
        """A new device works a little, and is revoked either while it runs or while it has offline writes."""
        guest = self._welcome()
        client, device = guest.client, guest.client.device
        client.catch_up()
        for _ in range(10):
            guest.step()
        offline = self.random.random() < 0.5
        if offline:
            device.stop()
            guest.put()
        device.revoke(client.space)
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
        self._resize(self._node(), self._bounce)

    def _resize(self, harmed: Node, harm: Callable[[Node], None]) -> None:
        if len(self.cluster.nodes) > self.cluster.least:
            leaving = self._node()
            self.cluster.operate("remove-node", leaving.number, "--no-wait")
            harm(harmed)
            self.cluster.operate("remove-node", leaving.number)
            leaving.stop()
            self.cluster.nodes.remove(leaving)
        elif self.cluster.has_spare():
            self.cluster.operate("add-node", self.cluster.spare[0].front.port, "--no-wait")
            self.cluster.admit()
            harm(harmed)
        self.cluster.finish_moving()

    def replace(self) -> None:
        if self.cluster.has_spare():
            lost = self._node()
            lost.stop()
            if not self.cluster.replace(lost):
                raise Stalled(f"{lost.name} could not be replaced, although all others are whole")
            self.cluster.finish_moving()

    def _bounce(self, node: Node) -> None:
        self._linger(0.3)
        node.stop()
        node.start()
