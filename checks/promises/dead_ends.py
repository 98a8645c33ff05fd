"""Disks that fill, hang or vanish, and logs that nobody reads: faults under which a process goes on running."""

import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from cluster import Node
from device import BYTES, Client
from load import RECEIPT, User
from record import OK
from refills import Refills
from rig import Process, wait_for
from starts import SECONDS_TO_GO_WRONG
from writes import JOURNAL, Writes

LARGE_BYTES = 1_200_000
# What a small disk has free, of which 12 MiB or more are headroom, and what is then too much for it.
FREE_BYTES = 30 << 20
TOO_MANY_BYTES = 32 << 20


class DeadEnds(Refills, Writes):
    def _expect(self, process: Process, words: str, saying: Callable[[], str]) -> None:
        """Waits until it names its trouble."""
        wait_for(f"{process.name} to say `{words}`", lambda: words in saying())

    def _expect_problem(self, client: Client, words: str) -> None:
        self._expect(client.device, words, lambda: client.insist("status", "GET", "").answer["problem"] or "")

    def _probe_small_and_large(self) -> None:
        self._probe()
        self.cast.prober.save(RECEIPT, LARGE_BYTES)

    def _save_nothing(self) -> None:
        """For when only one owner can keep anything."""
        prober = self.cast.prober
        with self.rig.during("operator", "one_disk", prober.client.space):
            prober.create(RECEIPT, SECONDS_TO_GO_WRONG * 1000)

    @contextmanager
    def _cramped(self, process: Process, free_bytes: int) -> Iterator[None]:
        assert process.disk
        with process.frozen():
            process.disk.leave_free(free_bytes)
        self.rig.note(process.name, "cramped", free_bytes=free_bytes)
        yield
        process.disk.give_room()

    def _write_until_full(self, node: Node, *or_all_of: Node) -> None:
        def is_full(it: Node) -> bool:
            return "\ninstep_storage_full 1" in (it.get("/metrics") or "")

        def write_and_ask() -> bool:
            self.cast.prober.client.batch([self.cast.prober.patch()[1] | {"type": RECEIPT} for _ in range(5)])
            return is_full(node) or (bool(or_all_of) and all(map(is_full, or_all_of)))

        wait_for(f"{node.name} to say that its disk is full", write_and_ask)

    def fill_disk(self) -> None:
        """The node may be restarted while it is full. Once it has room and says that it is ready, another is wiped."""
        full, other, _ = self._owners(self.cast.prober)
        with self._cramped(full, self.random.choice([0, 0, 100_000])):
            self._write_until_full(full)
            self._probe_small_and_large()
            if self.random.random() < 0.6:
                full.stop(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
                full.start()
                self._expect(full, "\ninstep_", lambda: full.get("/metrics") or "")
            self._linger(4)
            self._probe_small_and_large()
        self.cluster.wait_until_whole()
        other.wipe()
        other.start()

    def fill_all_disks(self) -> None:
        """Saving stops, and goes on by itself when two have room."""
        first, second, last = self._owners(self.cast.prober)
        with self._cramped(last, 0):
            with self._cramped(first, 0):
                with self._cramped(second, 0):
                    # A node may free a few pages. If the others then fill before it, it has no more to write.
                    self._write_until_full(first, second, last)
                    self._linger(6)
                self._write_until_full(first)
            self._probe_small_and_large()

    def fill_pledged_disk(self) -> None:
        """Two owners are pledged, and the disk of one fills. The other must go on with the third when that is back."""
        dead, sound, full = self._owners(self.cast.prober)
        with ExitStack() as until_the_end:
            with self._away(dead, "dead"):
                time.sleep(SECONDS_TO_GO_WRONG)
                self._restart([sound], signal.SIGTERM)
                until_the_end.enter_context(self._cramped(full, 0))
                self._write_until_full(full)
            self._probe_small_and_large()

    def upload_too_much(self) -> None:
        """No owner has room for it. It is not sent, the device says why, and small writes pass it."""
        guest, (target,) = self._guest(1, self.cast.prober)
        client = guest.client
        body, described = guest.opaque(TOO_MANY_BYTES)
        with self._without_load(), ExitStack() as disks:
            for node in self._owners(guest):
                disks.enter_context(self._cramped(node, FREE_BYTES))
            with self._sparing(client, "bytes_sent"):
                client.call("write", "POST", f"/objects?type={JOURNAL}", body, BYTES, type=JOURNAL, **described)
                self._expect_problem(client, "no room for a payload")
                self._probe_edit(guest, target)
                self._probe()
                time.sleep(SECONDS_TO_GO_WRONG)
        self._dismiss(client)

    def widen_past_disk(self) -> None:
        """Fetching pauses and says why. Writes, heads and narrowing go on, after a restart too."""
        author, (target,) = self._guest(1)
        photos = f"{JOURNAL}-photo"
        author.client.select([JOURNAL, photos])
        for _ in range(TOO_MANY_BYTES // LARGE_BYTES):
            author.save(photos, LARGE_BYTES)
        tablet = self.cast.welcome(author.client.space)
        client = tablet.client
        client.select([JOURNAL])
        client.catch_up()
        with self._without_load(), self._cramped(client.device, FREE_BYTES):
            client.select([JOURNAL, photos])
            for _ in range(2):
                self._expect_problem(client, "the disk is full")
                self._probe_edit(tablet, target)
                edit = self._probe_edit(author, target)
                self._expect(client.device, edit, lambda: str(client.read(target).answer["held_heads"]))
                with self._sparing(client, "bytes_received"):
                    time.sleep(SECONDS_TO_GO_WRONG)
                client.objects(photos)
                with self._restarting(client.device):
                    client.device.stop()
                    client.device.start()
            client.select([JOURNAL])
            client.catch_up()
        self._dismiss(client)
        self._dismiss(author.client)

    def _probe_edit(self, user: User, target: str) -> str:
        with self.rig.during(user.client.device.name, "must_save", user.client.space):
            return str(user.change(target, JOURNAL, wait_ms=60_000).answer.get("change"))

    @contextmanager
    def _sparing(self, client: Client, counter: str) -> Iterator[None]:
        """A device says that its disk is full while the last photos that fit are still coming. Those do not count."""
        start, before = self.rig.now(), client.insist("status", "GET", "").answer
        yield
        after = client.insist("status", "GET", "").answer
        kept = (before["pending"] - after["pending"]) * LARGE_BYTES
        used = after[counter] - before[counter] - max(0, kept)
        self.rig.note(client.device.name, "traffic", client.space, bytes=used, seconds=self.rig.now() - start)

    def hang_disk(self) -> None:
        self._hang(self._owners(self.cast.prober)[0])

    def _hang(self, node: Node) -> None:
        """The node must stop calling itself ready, and then healthy. It comes back by itself, or is killed."""
        with node.hung():
            self._probe_small_and_large()
            self._expect(node, "the disk does not answer", lambda: node.ask("/readyz")[1])
            if self.random.random() < 0.7:
                wait_for(f"{node.name} to fail /healthz", lambda: node.ask("/healthz")[0] > OK)
            self._probe_small_and_large()
            if is_killed := self.random.random() < 0.3:
                node.stop()
        if is_killed:
            node.start()

    def hang_after_start(self) -> None:
        """A node that has just started does some things for the first time, and none may wait for the disk."""
        node = self._owners(self.cast.prober)[0]
        node.stop()
        self._linger(3)
        node.start()
        node.wait_until_whole()
        self._linger(0.5)
        self._hang(node)

    def hang_two_disks(self) -> None:
        """A node that confirmed a change before its fsync had returned would show here."""
        first, second, _ = self._owners(self.cast.prober)
        with first.hung():
            with second.hung():
                self._save_nothing()
            self._probe_small_and_large()

    def _take_folder(self, process: Process) -> None:
        """In one step, since the process would go on making files in it."""
        self.rig.note(process.name, "folder_removed")
        shutil.rmtree(process.data.rename(process.data.with_suffix(".removed")))

    def remove_folder(self) -> None:
        """Beside a dead owner, so that the open files of the removed log would have to be the second copy."""
        robbed, dead, _ = self._owners(self.cast.prober)
        with self._away(dead, "dead"):
            self._probe()
            self._take_folder(robbed)
            self._save_nothing()
            robbed.wait_until_it_fails("was removed, moved or replaced")
        robbed.start()

    def remove_device_folder(self) -> None:
        """It takes no more writes, and those that it has taken are saved all the same."""
        guest, (target,) = self._guest(1)
        client = guest.client
        with self._devices_offline():
            taken = guest.change(target, JOURNAL).answer["change"]
            self._take_folder(client.device)
            with self.rig.during(client.device.name, "no_folder", client.space):
                guest.change(target, JOURNAL)

        # The failed write is unconfirmed, so it stays in the outbox. The audit shows that it is never offered.
        def is_saved() -> bool:
            unsaved = client.insist("unsaved", "GET", "/unsaved").answer["changes"]
            return len(unsaved) <= 1 and all(change["id"] != taken for change in unsaved)

        wait_for("the write that was taken to be saved", is_saved)
        self.rig.note(client.device.name, "dismiss", client.space)
        client.device.stop()

    def leave_logs_unread(self) -> None:
        """Every node and a device log all they can to a full pipe. They still save, and stop when asked to."""
        guest = self._stopped_guest()
        processes: list[Process] = [*self.cluster.nodes, guest.client.device]
        for is_unread in (True, False):
            for process in processes:
                process.stop(signal.SIGTERM)
                process.is_unread = is_unread
                process.start()
                self.cluster.wait_until_whole()
            self._linger(4 * is_unread)
            self._probe_small_and_large()
            guest.save("photo", LARGE_BYTES)
        self._dismiss(guest.client)
