"""One run: load under faults, quiet, an audit by a new device, and then disasters."""

import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from backups import Backups
from cluster import BACKUP, Cluster, Node
from deck import Deck
from device import Client, Device
from history import AFTER_LOSS, AFTER_REBUILD, AFTER_RESTORE, AUDITOR, LATECOMER, RETIRED, History
from load import RECEIPT, TYPES, User
from moves import Cast
from network import Link
from rig import Rig, Stalled, wait_for

SPACES = ["north", "south"]
NODE_FILES = ("store/log/*", "payloads/**/*")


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
        self.courier = self._single_user("courier", SPACES[1], [])
        self.retired = self._single_user(RETIRED, SPACES[0], ["order"])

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

    def _welcome(self, space: str) -> User:
        return self._single_user(f"guest-{next(self.guests)}", space, ["order", "photo"])

    def run(self, seconds: float, faults: list[str], upgrade_to: Path | None) -> None:
        watcher = self._single_user("watcher", SPACES[0], ["order"]).client
        cast = Cast(self.devices, self.users, self.prober, watcher, self.courier, self._welcome)
        deck = Deck(self.cluster, cast, self.seed)
        chosen = deck.named(faults)
        for user in [*self.users, self.retired]:
            user.client.catch_up()
        self.retired.client.device.stop()
        for user, kind in itertools.product(self.users[: len(SPACES)], TYPES):
            user.create(kind)
        stop = threading.Event()
        backups = Backups(self.cluster, self.seed)
        with ThreadPoolExecutor(len(self.users) + 1) as pool:
            working = [pool.submit(user.work, stop) for user in self.users]
            working.append(pool.submit(backups.keep_running, stop))
            try:
                deck.play(seconds, chosen, upgrade_to)
            finally:
                stop.set()
        for work in working:
            work.result()
        if self.cluster.relays and not any(e.op == "fault" and e.asked["relayed"] for e in self.rig.entries):
            raise Stalled("no fault began while a device was on a relay")
        self._write_a_sample(self.users[0])
        backups.finish()
        self.retired.client.device.revoke(SPACES[0])
        latecomer = self._come_and_go()
        clients = [*(user.client for user in self.users), self.prober.client, self.courier.client, watcher]
        self._settle(clients)
        self._audit([*self.devices, self.prober.client.device, self.courier.client.device, watcher.device])
        self._lose_two_owners()
        self._damage()
        self._restore_cluster(latecomer)
        self._accept_loss(deck)
        self._rebuild(backups)

    def _stranger(self) -> str:
        folder = self.rig.folder / f"stranger-{next(self.guests)}"
        return self.rig.must("device", "init", folder, "--cluster", self.cluster.file)

    def _come_and_go(self) -> User:
        """A device whose grant no backup has, nor those just before it. It never hears of its revocation."""
        for _ in range(3):
            self.cluster.space("grant", self.spaces[SPACES[0]], self._stranger(), "--role", "reader")
        latecomer = self._single_user(LATECOMER, SPACES[0], ["order"])
        latecomer.client.catch_up()
        latecomer.client.device.stop()
        latecomer.client.device.revoke(SPACES[0])
        return latecomer

    def _write_a_sample(self, user: User) -> None:
        """What the tampering needs, which a short load may not have done."""
        user.client.catch_up()
        target = user.save("order", 40)[0].answer["id"]
        user.client.read(target)
        user.change(target, "order")
        user.client.batch([user.patch()[1] | {"object": target, "type": "order"} for _ in range(2)])
        user.client.history(target)
        user.send_bad_input()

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
        return self.cluster.owners(self.spaces[SPACES[0]])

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
        self.cluster.open_after_two_losses()
        self._witness("after-two-losses", SPACES[:1])

    def _damage(self) -> None:
        """Harms a node, and reads everything through it alone. Then harms the office, and reads all that it had."""
        print(f"{self.rig.now():6.1f} s  damage", flush=True)
        chance = Random(self.seed)
        harmed = chance.choice(self._owners())
        harmed.stop()
        for pattern in NODE_FILES:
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
                if space == SPACES[0] or history.types[target] in TYPES:
                    client.wait_for_payload(target, name)
        office.stop(signal.SIGTERM)

    def _restore_cluster(self, latecomer: User) -> None:
        print(f"{self.rig.now():6.1f} s  restore_cluster", flush=True)
        self.rig.note("operator", "restore_cluster")
        for node in self.cluster.nodes:
            node.put_back(BACKUP)
        for node in self.cluster.nodes:
            node.start("--recover")
        self._open(latecomer.client.device)
        latecomer.client.device.start()
        latecomer.create("order", 1500)
        latecomer.client.wait_until_nothing_is_unsaved()
        latecomer.client.sync(1)
        latecomer.client.device.stop()
        for device in self.devices:
            device.start()
        clients = [user.client for user in self.users]
        wait_for("equal digests after the restore", lambda: all(self._agree(space, clients) for space in SPACES))
        for client in clients:
            self._wait_until_in_step(client)
        self._witness(AFTER_RESTORE, SPACES)

    def _open(self, latecomer: Device) -> None:
        """A device that was revoked after the backup comes first. A restart without the flag opens nothing."""
        client = self.retired.client
        with self.rig.during("operator", "closed"):
            client.device.start()
            for node in self.cluster.nodes[:2]:
                self.retired.create("order", 1500)
                client.sync(1)
                node.stop()
                node.start()
            self.retired.create("order", 1500)
        latecomer.revoke(client.space)
        client.device.revoke(client.space)
        # The folder's last list is of the two owners' loss. So `open` has to refuse once, and for no other reason.
        unseen = self.rig.command("cluster", "open", self.cluster.folder)
        if unseen.returncode == 0 or b"had not been listed" not in unseen.stderr:
            raise Stalled(f"`cluster open` has not refused for spaces that were never listed: {unseen}")
        self.rig.attempt("open", "cluster", "open", self.cluster.folder)
        client.wait_until_nothing_is_unsaved()
        client.device.stop()

    def _accept_loss(self, deck: Deck) -> None:
        """The only holder of a change never comes back. The operator gives that change up, and nothing else."""
        print(f"{self.rig.now():6.1f} s  accept_loss", flush=True)
        for device in self.devices:
            device.stop()
        self.courier.client.device.start()
        self.cluster.wait_until_whole()
        with deck.starts.only_holder_away("dead", "copy", "dead", 200) as holder:
            replaced = self.cluster.replace(holder, "--accept-loss")
        if replaced:
            status = self.rig.command("cluster", "status", self.cluster.folder, "--wait", 100)
            if status.returncode != 0 and b"\nclosed to devices:" not in status.stdout:
                raise Stalled(f"more is amiss than that spaces are closed: {status}")
            # What was given up may have been a revocation.
            self.cluster.operate("open")
            self.courier.client.select([RECEIPT])
            self.courier.save(RECEIPT, 200)
            self._witness(AFTER_LOSS, SPACES)

    def _rebuild(self, backups: Backups) -> None:
        """No device runs, and nobody repeats a revocation, so all that the witness finds is from the backup."""
        print(f"{self.rig.now():6.1f} s  rebuild", flush=True)
        for process in self.rig.processes:
            process.stop()
        backups.rebuild_and_restore()
        for space in SPACES:
            self.rig.note("operator", "members", space, listed=self.cluster.space("members", self.spaces[space]))
        self._witness(AFTER_REBUILD, SPACES)
