"""Writes that are hard to get right: batches cut short, refused backlogs, and objects with many heads."""

import itertools
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from device import Client
from history import shown
from load import User
from moves import Moves
from network import Link
from rig import PATIENCE

# No user of the load selects or edits these, so that long histories do not slow the load.
JOURNAL = "journal"
BATCH_SIZES = [300, 1000, 1000, 3000, 10_000]


class Writes(Moves):
    def _guest(self, objects: int, beside: User | None = None) -> tuple[User, list[str]]:
        guest = self.cast.welcome((beside or self.cast.courier).client.space)
        guest.client.select([JOURNAL])
        guest.client.catch_up()
        created = guest.client.batch([guest.patch()[1] | {"type": JOURNAL} for _ in range(objects)])
        guest.client.catch_up()
        return guest, [entry.answer["id"] for entry in created]

    def _edit_all(self, guest: User, targets: list[str]) -> None:
        guest.client.batch([guest.patch()[1] | {"object": target, "type": JOURNAL} for target in targets])

    def interrupt_batch(self) -> None:
        """A photo and a tick on a checklist, and a new sign-off. The tablet goes off as soon as anything is saved."""
        guest, (checklist,) = self._guest(1)
        client, onlooker = guest.client, self.cast.courier.client
        data, photo = guest.opaque(self.random.choice([3 << 20, 8 << 20]))
        writes = [photo | {"data": data, "object": checklist}, guest.patch()[1] | {"object": checklist}]
        client.batch([write | {"type": JOURNAL} for write in [*writes, guest.patch()[1]]])
        deadline = self.rig.now() + self.random.choice([0.01, 0.05, PATIENCE, PATIENCE])
        while self.rig.now() < deadline and client.insist("status", "GET", "").answer["unsaved"] == 3:
            pass
        client.device.stop()
        for _ in range(2):
            onlooker.catch_up()
            onlooker.objects(JOURNAL)
        client.device.start()
        self._dismiss(guest.client)

    def _look(self, clerk: Client) -> None:
        with self._devices_offline(), self.rig.during(clerk.device.name, "after_sync", clerk.space):
            for item in shown(clerk.command("list", "ls", "--type", JOURNAL, type=JOURNAL)):
                if item["state"] == "pending":
                    clerk.command("read", "get", item["id"], object=item["id"])

    def sync_beside_batches(self) -> None:
        """A device that runs only for the length of a `sync` shows what that ended on."""
        guest, targets = self._guest(20)
        clerk = self.cast.welcome(guest.client.space).client
        clerk.select(self.random.choice([[], [JOURNAL], [JOURNAL]]))
        clerk.device.stop(signal.SIGTERM)

        def write(sizes: list[int]) -> None:
            for size in sizes:
                writes = [guest.patch()[1] for _ in range(size)]
                if size <= len(targets):
                    data, photo = guest.opaque(1 << 20)
                    writes[0] = photo | {"data": data}
                edits = zip(writes, itertools.cycle(self.random.sample(targets, len(targets))))
                guest.client.batch([write | {"object": target, "type": JOURNAL} for write, target in edits])
                guest.client.catch_up()

        with ThreadPoolExecutor(1) as pool:
            writing = pool.submit(write, [self.random.choice(BATCH_SIZES), *[100, 3, 3] * 8])
            while not writing.done():
                if clerk.command("sync", "sync").ok:
                    self._look(clerk)
        writing.result()
        self.rig.note(clerk.device.name, "dismiss", clerk.space)
        self._dismiss(guest.client)

    def write_many_types(self) -> None:
        """Batches so long and so mixed that a node indexes each on several threads. One node is killed meanwhile."""
        guest = self._welcome()
        kinds = [f"{JOURNAL}-{number}" for number in range(6)]
        guest.client.select(kinds)
        guest.client.catch_up()
        created = guest.client.batch([guest.patch()[1] | {"type": kind} for kind in kinds * 8])
        guest.client.catch_up()
        targets = [{"object": entry.answer["id"], "type": entry.asked["type"]} for entry in created]
        node = self._node()
        for then in (node.stop, node.start, guest.client.catch_up):
            guest.client.batch([guest.patch()[1] | target for target in self.random.choices(targets, k=600)])
            self._linger(0.1)
            then()
        self._dismiss(guest.client)

    def flap_thin_link(self) -> None:
        """A device catches up in many short spells, each on another node, while the objects go on changing."""
        guest, targets = self._guest(800)
        reader = self.cast.welcome(guest.client.space).client
        reader.select(self.random.choice([[], [JOURNAL]]))
        if self.random.random() < 0.7:
            reader.catch_up()
        reader.device.stop()
        self._edit_all(guest, targets + targets[:200])
        guest.client.catch_up()
        with self._without_load():
            for spell in range(16):
                reached = self.random.choice(self.cluster.nodes)
                for node in self.cluster.nodes:
                    node.front.link = Link.THIN if node is reached else Link.RESETTING
                if spell == 0 or self.random.random() < 0.2:
                    with self._restarting(reader.device):
                        reader.device.stop()
                        reader.device.start()
                if self.random.random() < 0.1:
                    reader.select(self.random.choice([[], [JOURNAL]]))
                self._edit_all(guest, self.random.sample(targets, 20))
                reader.insist("sync", "POST", f"/sync?timeout_ms={self.random.randrange(200, 1200)}")
                reader.objects(JOURNAL)
                for target in self.random.sample(targets, 20):
                    reader.read(target)
            self.cluster.network.heal()
        for client in (guest.client, reader):
            client.catch_up()
            client.objects(JOURNAL)
            self._dismiss(client)

    def refuse_backlog(self) -> User:
        """Three offline edits to each of some objects, by a device that is revoked meanwhile."""
        guest, targets = self._guest(30, self.cast.prober)
        client = guest.client
        client.device.stop()
        client.device.revoke(client.space)
        with self._devices_offline():
            client.device.start()
            for target in targets * 3:
                guest.change(target, JOURNAL)
            client.batch([guest.patch()[1] | {"type": JOURNAL} for _ in range(3)])
        client.wait_until_nothing_is_unsaved()
        client.refused()
        return guest

    def retry_refused(self, guest: User | None = None) -> None:
        client = (guest or self.refuse_backlog()).client
        client.device.stop()
        client.device.start()
        client.refused()
        client.device.reinstate(client.space)
        client.call("retry", "POST", "/refused/retry")
        client.wait_until_nothing_is_unsaved()
        client.refused()
        client.device.verify()

    @contextmanager
    def many_heads(self) -> Iterator[None]:
        """Two objects get 300 concurrent edits each. After the block, an edit follows those, naming them or not."""
        guest, targets = self._guest(2)
        for target in targets:
            first = guest.client.read(target).answer["held_heads"]
            for _ in range(300):
                guest.change(target, JOURNAL, first)
        yield
        for target, names_them in zip(targets, (False, True), strict=True):
            heads = guest.client.insist("read", "GET", f"/objects/{target}", object=target).answer["held_heads"]
            guest.change(target, JOURNAL, heads if names_them else None)
        self._dismiss(guest.client)

    def join_many_heads(self) -> None:
        with self.many_heads():
            self._linger(0.5)
