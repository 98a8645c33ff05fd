"""One run: load under faults, quiet, an audit by a new device, and then disasters."""

import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

from cluster import BACKUP, Cluster, Node
from device import Client, Device
from faults import Faults
from history import AFTER_RESTORE, AUDITOR, History
from load import RECEIPT, TYPES, User
from network import Link
from rig import PATIENCE, Rig, Stalled, wait_for

SPACES = ["north", "south"]


class Scenario:
    def __init__(self, rig: Rig, seed: int, relays: bool) -> None:
        self.rig = rig
        self.seed = seed
        self.cluster = Cluster(rig, relays)
        self.cluster.start()
        self.spaces = {name: self.cluster.space("create", name) for name in SPACES}
        self.known: dict[str, list[tuple[str, str]]] = {name: [] for name in SPACES}
        self.guests = itertools.count()
        self.users: list[User] = []
        # Nobody keeps everything in the south, so there the nodes have the only copies of receipts.
        self.devices = [
            self._enrol("office", "writer", ["all", TYPES]),
            self._enrol("crew", "writer", [["order", "checklist"]] * 2),
            self._enrol("surveyor", "writer", [["order", "photo"]] * 2, roams=True),
            self._enrol("engineer", "writer", [["drawing"]] * 2, roams=True),
            self._enrol("display", "reader", [[], ["order"]]),
        ]
        self.users[0].actions[self.users[0].flood] = 50 * relays
        self.prober = self._single_user("prober", SPACES[0], [RECEIPT])
        Client(self.prober.client.device, SPACES[0]).listen()

    def _enrol(self, name: str, role: str, selections: list[list[str] | str], roams: bool = False) -> Device:
        device = Device(self.cluster, name, role, self.spaces)
        device.start()
        for space, types in zip(SPACES, selections, strict=True):
            self.users.append(User(Client(device, space), self.seed, self.known[space], types, roams))
        return device

    def _single_user(self, name: str, space: str, types: list[str]) -> User:
        device = Device(self.cluster, name, "writer", {space: self.spaces[space]})
        device.start()
        return User(Client(device, space), self.seed, self.known[space], types)

    def _welcome(self) -> User:
        number = next(self.guests)
        return self._single_user(f"guest-{number}", SPACES[number % 2], ["order", "photo"])

    def run(self, seconds: float) -> None:
        watcher = self._single_user("watcher", SPACES[0], ["order"]).client
        for user in self.users:
            user.client.sync(PATIENCE)
        for user, kind in itertools.product(self.users[: len(SPACES)], TYPES):
            user.create(kind)
        stop = threading.Event()
        with ThreadPoolExecutor(len(self.users)) as pool:
            working = [pool.submit(user.work, stop) for user in self.users]
            try:
                Faults(self.cluster, self.devices, self.prober, watcher, self._welcome, self.seed).play(seconds)
            finally:
                stop.set()
        for work in working:
            work.result()
        if self.cluster.relays and not any(e.op == "fault" and e.asked["relayed"] for e in self.rig.entries):
            raise Stalled("no fault began while a device was on a relay")
        clients = [*(user.client for user in self.users), self.prober.client, watcher]
        self._settle(clients)
        self._audit([*self.devices, self.prober.client.device, watcher.device])
        self._lose_two_owners()
        self._damage()
        self._restore_cluster()

    def _settle(self, clients: list[Client]) -> None:
        """Only watches: no call here prompts a device to catch up."""
        with self.rig.during("operator", "converge"):
            wait_for("equal digests", lambda: all(self._agree(space, clients) for space in SPACES))
        for client in clients:
            client.objects()
        for client in clients:
            self._wait_until_in_step(client)
            client.objects()
            client.refused()

    def _agree(self, space: str, clients: list[Client]) -> bool:
        nodes = [digest for node in self.cluster.nodes if (digest := node.digest(self.spaces[space]))]
        statuses = [client.insist("status", "GET", "").answer for client in clients if client.space == space]
        self.rig.note("operator", "digests", space, nodes=nodes, devices=[status["digest"] for status in statuses])
        return len(nodes) >= 3 and len({*nodes, *(status["digest"] for status in statuses)}) == 1

    def _wait_until_in_step(self, client: Client) -> None:
        wait_for(f"{client.device.name} to be in step", lambda: client.insist("status", "GET", "").answer["in_step"])

    def _witness(self, name: str, spaces: list[str]) -> None:
        """A new device, which reads all that the nodes have."""
        witness = Device(self.cluster, name, "reader", {space: self.spaces[space] for space in spaces})
        witness.start()
        for space in spaces:
            Client(witness, space).read_everything()
        witness.verify()

    def _audit(self, devices: list[Device]) -> None:
        """The other devices stop first, so all that the auditor gets is what the nodes kept."""
        for device in devices:
            device.verify()
        self._witness(AUDITOR, SPACES)
        for node in self.cluster.nodes:
            node.verify()

    def _owners(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node.digest(self.spaces[SPACES[0]])]

    def _lose_two_owners(self) -> None:
        """The third has everything by now, and no device is running to help."""
        print(f"{self.rig.now():6.1f} s  lose_two_owners", flush=True)
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_until_whole()
        lost = Random(self.seed).sample(self._owners(), 2)
        for node in lost:
            node.wipe()
        for node in lost:
            node.start()
        self.cluster.wait_until_whole()
        self._witness("after-two-losses", SPACES[:1])

    def _damage(self) -> None:
        """Harms a node, and reads everything through it alone. Then harms the office, and reads all that it had."""
        print(f"{self.rig.now():6.1f} s  damage", flush=True)
        chance = Random(self.seed)
        harmed = chance.choice(self._owners())
        harmed.stop()
        for pattern in ("store/log/*", "payloads/**/*"):
            harmed.damage(pattern, chance)
        harmed.start()
        self.cluster.wait_until_whole()
        for node in self.cluster.nodes:
            node.front.link = Link.OPEN if node is harmed else Link.RESETTING
        self._witness("after-damage", SPACES[:1])
        self.cluster.network.heal()

        office = self.devices[0]
        for pattern in ("store/content/**/*", "payloads/**/*"):
            office.damage(pattern, chance)
        office.start()
        for space in SPACES:
            client, history = Client(office, space), History(self.rig.entries, space)
            for name in history.payloads:
                target = history.changes[name].object
                if space == SPACES[0] or history.types[target] != RECEIPT:
                    client.wait_for_payload(target, name)
        office.stop(signal.SIGTERM)

    def _restore_cluster(self) -> None:
        print(f"{self.rig.now():6.1f} s  restore_cluster", flush=True)
        self.rig.note("operator", "restore_cluster")
        for node in self.cluster.nodes:
            node.put_back(BACKUP)
        for node in self.cluster.nodes:
            node.start("--recover")
        for device in self.devices:
            device.start()
        clients = [user.client for user in self.users]
        wait_for("equal digests after the restore", lambda: all(self._agree(space, clients) for space in SPACES))
        for client in clients:
            self._wait_until_in_step(client)
        self._witness(AFTER_RESTORE, SPACES)
