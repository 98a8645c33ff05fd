"""One run: load under faults, then quiet, then an audit by a device that has seen nothing before."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from device import Client, Device
from faults import Faults
from history import AUDITOR
from load import RECEIPT, TYPES, User
from rig import PATIENCE, Rig, wait_for

SPACES = ["north", "south"]


class Scenario:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig = rig
        self.seed = seed
        self.cluster = Cluster(rig)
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
        self.prober = self._single_user("prober", SPACES[0], [RECEIPT])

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
        for user in self.users:
            user.client.sync(PATIENCE)
        for user, kind in itertools.product(self.users[: len(SPACES)], TYPES):
            user.create(kind)
        stop = threading.Event()
        with ThreadPoolExecutor(len(self.users)) as pool:
            working = [pool.submit(user.work, stop) for user in self.users]
            try:
                Faults(self.cluster, self.devices, self.prober, self._welcome, self.seed).play(seconds)
            finally:
                stop.set()
        for work in working:
            work.result()
        self._settle()
        self._audit()

    def _settle(self) -> None:
        """Only watches: no call here prompts a device to catch up."""
        clients = [user.client for user in [*self.users, self.prober]]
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

    def _audit(self) -> None:
        """The other devices stop first, so all that the auditor gets is what the nodes kept."""
        for device in [*self.devices, self.prober.client.device]:
            device.verify()
        auditor = Device(self.cluster, AUDITOR, "reader", self.spaces)
        auditor.start()
        for space in SPACES:
            client = Client(auditor, space)
            client.select("all")
            client.sync(PATIENCE)
            for listed in client.objects().answer:
                client.read(listed["id"])
                history = client.history(listed["id"])
                for change in history.answer[1:] if history.ok else []:
                    client.payload(listed["id"], change["id"])
        for process in [auditor, *self.cluster.nodes]:
            process.verify()
