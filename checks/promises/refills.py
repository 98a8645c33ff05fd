"""Logs that are damaged past their parity, and copies that are cut."""

import re
import signal
import time
from pathlib import Path

from cluster import Node
from faults import Faults
from load import RECEIPT, SIZES
from network import Link
from rig import SET_APART, Stalled, wait_for
from starts import SECONDS_TO_GO_WRONG, Starts

# More than parity mends, also where that lies across two stripes.
SCAR_BYTES = 20 * 4096


class Refills(Starts, Faults):
    def _lengthen_log(self) -> None:
        for _ in range(3 * SCAR_BYTES // (16 << 10)):
            self.cast.courier.client.select([RECEIPT])
            self.cast.courier.save(RECEIPT, 16 << 10)
        self._leave_receipt(40)

    def _place_for_scar(self, node: Node) -> tuple[Path, int]:
        """Somewhere in the older half of its log's fullest file."""
        filled = {path: len(path.read_bytes().replace(b"\0" * 4096, b"")) for path in node.data.glob("store/log/*")}
        path = max(filled, key=filled.__getitem__)
        gap = len(data := path.read_bytes()) - len(data.lstrip(b"\0"))
        return path, gap + self.random.randrange(max(1, filled[path] // 2 - SCAR_BYTES))

    def _scar(self, node: Node, path: Path, offset: int) -> None:
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(self.random.randbytes(SCAR_BYTES))
        self.rig.note(node.name, "damage", path=str(path), offset=offset, end=offset + SCAR_BYTES)

    def _scar_until_noticed(self, node: Node) -> None:
        """Starts the node, if it is stopped."""
        before = node.times_logged(SET_APART)
        self._scar(node, *self._place_for_scar(node))
        if not node.is_running():
            node.start()
        wait_for(f"{node.name} to set its log apart", lambda: node.times_logged(SET_APART) > before)

    def _wait_until_salvaged(self, node: Node) -> None:
        node.wait_until_whole()
        wait_for(f"{node.name} to delete its old log", lambda: not any(node.data.glob("store/set-apart-*")))

    def _kill_now_and_then(self, nodes: list[Node]) -> None:
        for _ in range(self.random.randrange(4)):
            self._linger(self.random.choice([0.02, 0.2, 1]))
            node = self.random.choice(nodes)
            node.stop()
            node.start()

    def scar_running_node(self) -> None:
        """It has to notice by itself. It is killed a few times on the way back, and then serves a new device alone."""
        guest = self._stopped_guest(self.cast.courier.client.space)
        node = self._owners(self.cast.courier)[0]
        self._lengthen_log()
        self._scar_until_noticed(node)
        self._probe()
        self._kill_now_and_then([node])
        self._wait_until_salvaged(node)
        self._read_through(node, guest)

    def scar_beside_dead_node(self) -> None:
        """The clean stop makes a pledge, so the node comes back from one peer."""
        self._lengthen_log()
        dead, node, _ = self._owners(self.cast.courier)
        with self._away(dead, "dead"):
            self._leave_receipt(self.random.choice(SIZES))
            time.sleep(SECONDS_TO_GO_WRONG)
            node.stop(signal.SIGTERM)
            self._scar_until_noticed(node)
            self._kill_now_and_then([node])
            node.wait_until_whole()
            self._leave_receipt(self.random.choice(SIZES))
        self._wait_until_salvaged(node)

    def scar_while_resizing(self) -> None:
        def scar(node: Node) -> None:
            node.stop()
            self._scar_until_noticed(node)

        self._lengthen_log()
        node = self._owners(self.cast.courier)[0]
        self._resize(node, scar)
        if node in self.cluster.nodes:
            self._wait_until_salvaged(node)

    def salvage_only_copy(self) -> None:
        """Changes are saved on two owners. One is wiped, and the other's log is damaged where the third has it all."""
        self._lengthen_log()
        scarred, wiped, third = self._owners(self.cast.courier)
        place = self._place_for_scar(scarred)
        third.stop()
        third.start()
        third.wait_until_whole()
        with self._away(third, "dead"):
            for size in (200, 300_000):
                self._leave_receipt(size)
            scarred.stop()
            wiped.wipe()
            self._scar(scarred, *place)
            self.rig.command("verify", "--repair", scarred.data)
            if not any(scarred.data.glob("store/set-apart-*")):
                raise Stalled(f"`verify --repair` has left the damaged log of {scarred.name} in use")
        for node in self.random.sample([scarred, wiped], 2):
            node.start()
            self._linger(1)
        self._kill_now_and_then([scarred, wiped, third])
        self._wait_until_salvaged(scarred)
        self.cluster.open_after_two_losses()

    def scar_before_upgrade(self, count: int) -> None:
        """The earlier program mends each owner in its own way, which the later one then finds in the folders."""
        self._lengthen_log()
        for node in self._owners(self.cast.courier)[:count]:
            guest = self._stopped_guest(self.cast.courier.client.space)
            node.stop(signal.SIGTERM)
            self._scar(node, *self._place_for_scar(node))
            node.start()
            node.wait_until_whole()
            self._read_through(node, guest)
            self._wait_until_mended(node)

    def _wait_until_mended(self, node: Node) -> None:
        def figure(name: str) -> int:
            found = re.search(rf"^instep_{name} (\d+)", node.get("/metrics") or "", re.MULTILINE)
            return int(found[1]) if found else -1

        wait_for(f"{node.name} to scrub", lambda: figure("scrub_passes_total") > 0)
        wait_for(f"{node.name} to mend all", lambda: figure("damaged_trees") == 0 and node.is_whole())

    def cut_copy(self) -> None:
        """A wiped owner copies over thin links. They are cut again and again, and either end may be killed."""
        self._lengthen_log()
        taker, *givers = self._owners(self.cast.courier)
        path = f"/v1/spaces/{self.cast.courier.client.space_id}"

        def set_links(link: Link) -> None:
            for proxy in taker.routes.values():
                proxy.link = link

        taker.wipe()
        set_links(Link.THIN)
        taker.start()
        wait_for(f"{taker.name} to have a digest", lambda: taker.get(path) is not None)
        for _ in range(3):
            self._linger(1)
            set_links(self.random.choice([Link.RESETTING, Link.SILENT]))
            self._linger(self.random.choice([0.5, 5]))
            set_links(Link.THIN)
        self._kill_now_and_then([taker, *givers])
        set_links(Link.OPEN)
