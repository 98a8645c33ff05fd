"""Starts on old and damaged disks with no flag, and starts beside a dead node."""

import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from cluster import NEW_COPY, OLD_COPY, Node
from device import Client
from load import RECEIPT, SIZES, TYPES, User
from moves import Moves
from network import Link
from record import Entry
from rig import wait_for

# Well past the 2 s after which 0.5.0 went on with one peer.
SECONDS_TO_GO_WRONG = 4
SECONDS_DEAD = 90
WAYS_TO_BE_AWAY = ["dead", "frozen", "cut off"]


class Starts(Moves):
    def _owners(self, user: User) -> list[Node]:
        owners = self.random.sample(self.cluster.owners(user.client.space_id), 3)
        self.rig.note("operator", "chosen", owners=[owner.name for owner in owners])
        return owners

    @contextmanager
    def _away(self, node: Node, how: str) -> Iterator[None]:
        self.rig.note(node.name, "away", how=how)
        if how == "dead":
            node.stop()
            yield
            if node in self.cluster.nodes:
                node.start()
        else:
            with node.frozen() if how == "frozen" else self._isolated([node], from_devices=True):
                yield

    def _leave_receipt(self, size: int) -> tuple[Entry, bytes]:
        courier = self.cast.courier
        courier.client.select([RECEIPT])
        receipt, payload = courier.save(RECEIPT, size)
        courier.client.select([])
        courier.client.catch_up()
        wait_for("the courier to let go", lambda: not courier.client.read(receipt.answer["id"]).answer["held_heads"])
        return receipt, payload

    def _harm(self, node: Node, how: str, payload: bytes) -> None:
        self.rig.note(node.name, "harm", how=how)
        if how == "wipe":
            node.wipe()
        elif how == "snapshot":
            node.roll_back(NEW_COPY)
        elif how != "flip" or not node.damage_bytes(payload[-16:]):
            node.put_back(OLD_COPY if how == "older copy" else NEW_COPY)

    def _expect_to_wait(self, starter: Node, holder: Node, receipt: Entry) -> None:
        """Whether anything is served meanwhile is judged by the same promises as ever."""
        wait_for(f"{starter.name} to answer", lambda: starter.get("/healthz") is not None)
        client, end = self.cast.courier.client, self.rig.now() + SECONDS_TO_GO_WRONG
        while self.rig.now() < end:
            client.sync(1)
            client.read(receipt.answer["id"])
            time.sleep(0.1)
        status, said = starter.ask("/readyz")
        self.rig.note(starter.name, "waiting", holder=holder.number, status=status, said=said)
        words = ("cluster", "status", self.cluster.folder)
        self.rig.attempt("cluster_status", *words, starter=str(starter.front.port), holder=holder.number)

    @contextmanager
    def only_holder_away(self, third_is: str, harm: str, holder_is: str, size: int) -> Iterator[Node]:
        """A change is saved on two owners. One comes back without it, beside the third, while the other is away."""
        starter, holder, third = self._owners(self.cast.courier)
        with ExitStack() as until_the_end:
            with self._away(third, third_is):
                # The third has seen nothing later, so it cannot tell that the copy is old.
                starter.back_up(NEW_COPY)
                receipt, payload = self._leave_receipt(size)
                starter.stop()
                until_the_end.enter_context(self._away(holder, holder_is))
                self._harm(starter, harm, payload)
            starter.start()
            self._expect_to_wait(starter, holder, receipt)
            yield holder

    def _retire(self, holder: Node) -> None:
        if self.cluster.has_spare() and self.cluster.replace(holder, only_holder=True):
            self.cluster.finish_moving()

    def hide_saved_change(self) -> None:
        third_is, holder_is = self.random.choices(WAYS_TO_BE_AWAY, k=2)
        harm = self.random.choice(["flip", "copy", "copy", "older copy", "wipe"])
        with self.only_holder_away(third_is, harm, holder_is, self.random.choice(SIZES)) as holder:
            if self.random.random() < 0.5:
                self._retire(holder)

    def flip_last_record(self) -> None:
        """With no other write after it, the damage looks like a torn write."""
        with self._without_load(), self.only_holder_away("dead", "flip", "frozen", 200) as holder:
            self._retire(holder)

    def hide_revocation(self) -> None:
        """The same with a revocation, whose device then comes back with a write."""
        guest = self._welcome()
        client, device = guest.client, guest.client.device
        client.catch_up()
        device.stop()
        starter, holder, third = self._owners(guest)
        with self._away(third, "dead"):
            starter.back_up(NEW_COPY)
            device.revoke(client.space)
            starter.put_back(NEW_COPY)
            holder.send(signal.SIGSTOP)
        starter.start()
        device.start()
        guest.create("order", SECONDS_TO_GO_WRONG * 1000 + 2000)
        holder.send(signal.SIGCONT)
        client.wait_until_nothing_is_unsaved()
        client.refused()
        device.verify()

    def _stopped_guest(self, space: str | None = None) -> User:
        guest = self.cast.welcome(space) if space else self._welcome()
        guest.client.device.stop()
        return guest

    def _read_through(self, node: Node, guest: User) -> None:
        for other in self.cluster.owners(guest.client.space_id):
            other.front.link = Link.OPEN if other is node else Link.RESETTING
        guest.client.device.start()
        guest.client.select(TYPES)
        guest.client.catch_up()
        for item in self.random.choices(guest.client.objects().answer, k=50):
            guest.client.read(item["id"])
        self.cluster.network.heal()
        self._dismiss(guest.client)

    def ravage_node(self) -> None:
        """More than parity mends. A new device then gets all through that node alone. A wipe ends whatever is left."""
        guest = self._stopped_guest()
        node = self._owners(guest)[0]
        node.stop(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        node.ravage(self.random)
        node.start()
        node.wait_until_whole()
        self._read_through(node, guest)
        node.wipe()
        node.start()

    def wipe_in_turn(self) -> None:
        """Each owner loses its disk the moment that the last is ready, beginning with the two that have a payload."""
        first, second, third = self._owners(self.cast.courier)
        with self._away(third, "dead"):
            self._leave_receipt(8 << 20)
            first.wipe()
        first.start()
        for ready, node in ((first, second), (second, third)):
            ready.wait_until_whole()
            node.wipe()
            node.start()

    def _restart(self, nodes: list[Node], stop: signal.Signals, harm: str | None = None) -> None:
        self.rig.note("operator", "restart_beside_dead", nodes=[node.name for node in nodes], by=stop.name, harm=harm)
        for node in nodes:
            node.send(stop)
        for node in nodes:
            node.stop(stop, signalled=True)
        if harm:
            self._harm(nodes[0], harm, b"")
        for node in nodes:
            node.start()
        for node in nodes:
            node.wait_until_whole()
        self._probe()
        self._leave_receipt(self.random.choice(SIZES))
        self._linger(4)

    def stop_beside_dead_node(self) -> None:
        """A clean stop needs no minute's notice."""
        dead, *others = self._owners(self.cast.prober)
        with self._away(dead, "dead"):
            self._probe()
            time.sleep(SECONDS_TO_GO_WRONG)
            for node in others:
                self._restart([node], signal.SIGTERM)
            # Later faults go back to this disk, with its pledge and its note.
            others[0].back_up(OLD_COPY)

    def stop_beside_silent_node(self) -> None:
        """The clean stop comes while the link to the silent one still stands."""
        silent, stopped, _ = self._owners(self.cast.prober)
        with self._away(silent, "frozen"):
            self._restart([stopped], signal.SIGTERM)

    def recall_from_starter(self) -> None:
        """Two are pledged, and a batch reaches one alone. That one starts again, meets the device, and is wiped."""
        onlooker = self.cast.courier.client
        guest = self.cast.welcome(onlooker.space)
        client = guest.client
        client.select([RECEIPT])
        Client(client.device, client.space).listen(to_the_end=False)
        third, taker, partner = self._owners(guest)
        with self._without_load():
            # Not dead, since the acknowledgements of a node that has just started do not count.
            with self._away(third, "frozen"):
                time.sleep(SECONDS_TO_GO_WRONG)
                self._restart([taker], signal.SIGTERM)
                partner.front.link = Link.RESETTING
                guest.save(RECEIPT, 40)
                between = [partner.routes[taker], taker.routes[partner]]
                # Enough for the question that comes before a write is logged, and too little for the write.
                for route in between:
                    route.link = Link.THIN
                # So long that the device asks whether it is saved before it sends it again.
                for _ in range(6):
                    parts = [guest.opaque(15_000) for _ in range(3)]
                    client.batch([described | {"data": data, "type": RECEIPT} for data, described in parts])
                time.sleep(0.2)
                taker.stop()
                for route in (*between, partner.routes[third], third.routes[partner], third.front, taker.front):
                    route.link = Link.RESETTING
            taker.start()
            # The third acknowledges the batch meanwhile.
            time.sleep(2)
            taker.front.link = Link.OPEN
            client.sync(SECONDS_TO_GO_WRONG + 2)
            client.device.stop()
            taker.wipe()
            with self._away(third, "frozen"):
                for route in (partner.front, *between):
                    route.link = Link.OPEN
                taker.start()
                onlooker.sync(3 * SECONDS_TO_GO_WRONG)
                onlooker.objects(RECEIPT)
        self.cluster.network.heal()
        client.device.start()
        self._dismiss(client)

    def outlive_dead_node(self) -> None:
        """The others are then killed singly and together, and come back on old and empty disks too."""
        dead, one, other = self._owners(self.cast.prober)
        one.back_up(NEW_COPY)
        with self._away(dead, "dead"):
            with self._without_load():
                time.sleep(SECONDS_DEAD - 10)
            time.sleep(10)
            for nodes in ([one], [other], [one, other], [other, one]):
                self._restart(nodes, signal.SIGKILL)
            self._restart([one, other], signal.SIGTERM)
            self._restart([one], signal.SIGKILL, "copy")
            self._restart([other], signal.SIGKILL, "wipe")
            one.back_up(NEW_COPY)
            self._leave_receipt(200)
            # A node that sees a copy drops its notes, and its partner then has to wait for the dead one.
            self._restart([one, other], signal.SIGKILL, "snapshot")
            other.back_up(OLD_COPY)
