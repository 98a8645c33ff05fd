"""Faults aimed at the nodes that have devices on them as relays, and at the owners that those follow."""

import time
from collections.abc import Callable

from cluster import Node
from starts import Starts

SECONDS_TO_RELAY = 10


class Relaying(Starts):
    def relays(self) -> dict[Node, int]:
        """How many streams each relay has. If there are to be any, it gives them some seconds to form."""
        spaces, deadline = list(self.cast.devices[0].spaces.values()), self.rig.now() + SECONDS_TO_RELAY
        while self.cluster.relays and self.rig.now() < deadline:
            if relays := {node: streams for node in self.cluster.nodes if (streams := node.relayed(spaces))}:
                return relays
            time.sleep(0.2)
        return {}

    def _each_way(self, victim: Callable[[], Node]) -> None:
        for how in self.random.sample(["dead", "frozen", "cut off", "wiped"], 4):
            relays, node = self.relays(), victim()
            print(f"          {node.name} is {how}, with {relays.get(node, 0)} of {sum(relays.values())}", flush=True)
            with self._away(node, "dead" if how == "wiped" else how):
                if how == "wiped":
                    node.wipe()
                self._probe()
                self._linger(6)
            self.cluster.wait_until_whole()

    def hit_relays(self) -> None:
        self._each_way(lambda: self.random.choice(list(self.relays()) or self.cluster.nodes))

    def hit_owners(self) -> None:
        """Each in turn, so that every relay loses the one that it follows."""
        owners = iter(self._owners(self.cast.prober) * 2)
        self._each_way(lambda: next(owners))
