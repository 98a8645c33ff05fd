"""Which fault comes when."""

import signal
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

from cluster import OLD_COPY, Cluster
from device import Client
from faults import Faults
from moves import Cast, Moves
from refills import Refills
from starts import Starts
from writes import Writes

Fault = Callable[[], None]

SECONDS_TO_RELAY = 5


class Deck(Moves):
    def __init__(self, cluster: Cluster, cast: Cast, seed: int) -> None:
        super().__init__(cluster, cast, Random(seed))
        self.faults = faults = Faults(cluster, cast, self.random)
        self.starts = starts = Starts(cluster, cast, self.random)
        self.writes = writes = Writes(cluster, cast, self.random)
        self.refills = refills = Refills(cluster, cast, self.random)
        self.scarred_before_upgrade = (0, 1, 3)[seed % 3]
        # Every run plays these, so that every promise is put to the test.
        self.opening: list[Fault] = [faults.revoke, faults.lose_quorum, faults.lose_machine, faults.kill_watcher]
        self.opening += [starts.flip_last_record, writes.interrupt_batch, writes.retry_refused]
        self.gentle: list[Fault] = [faults.kill, faults.pause, faults.cut_off, faults.cut_at_random, faults.revoke]
        self.gentle += [faults.rewind, faults.restart_all, faults.kill_devices, faults.resize]
        self.usual = [*self.gentle, *self.opening[1:4], faults.wipe, faults.rewind_unannounced, faults.resize]
        self.usual += [starts.hide_saved_change] * 2 + [starts.hide_revocation, starts.wipe_in_turn]
        self.usual += [starts.stop_beside_dead_node, writes.sync_beside_batches, writes.join_many_heads]
        self.usual += [writes.flap_thin_link, starts.ravage_node]
        self.usual += [refills.scar_beside_dead_node, refills.scar_while_resizing, refills.salvage_only_copy]
        self.usual += [refills.cut_copy, writes.write_many_types]
        # Each with the seconds that must be left for it.
        self.slow: dict[Fault, int] = {faults.replace: 60, refills.scar_running_node: 60, starts.outlive_dead_node: 240}

    def named(self, names: list[str]) -> list[Fault]:
        known = {fault.__name__: fault for fault in [*self.opening, *self.usual, *self.slow]}
        if unknown := set(names) - known.keys():
            raise SystemExit(f"no such fault: {', '.join(sorted(unknown))}. There are {', '.join(sorted(known))}")
        return [known[name] for name in names]

    def play(self, seconds: float, chosen: list[Fault], upgrade_to: Path | None) -> None:
        end = self.rig.now() + seconds
        for node in self.cluster.nodes:
            node.back_up(OLD_COPY)
        self.cluster.back_up()
        if upgrade_to:
            self._play_until(end - seconds * 2 / 3, lambda: self.gentle)
            self.refills.scar_before_upgrade(self.scarred_before_upgrade)
            with self.writes.many_heads():
                self._upgrade(upgrade_to)
        prober = self.cast.prober.client
        Client(prober.device, prober.space).listen()
        for fault in [*self.opening, *chosen]:
            self._play(fault)
        self._play_until(
            end, lambda: chosen or self.usual + [f for f, needs in self.slow.items() if end - self.rig.now() > needs]
        )

    def _play_until(self, end: float, faults: Callable[[], list[Fault]]) -> None:
        deck: list[Fault] = []
        while self.rig.now() < end:
            deck = deck or self.random.sample(faults(), len(faults()))
            self._play(deck.pop())

    def _play(self, fault: Fault) -> None:
        relayed = self._relayed()
        print(f"{self.rig.now():6.1f} s  {fault.__name__}" + f", with {relayed} on relays" * bool(relayed), flush=True)
        with self.rig.during("operator", "fault", name=fault.__name__, relayed=relayed):
            fault()
            self.cluster.wait_until_whole()
        self._linger(0.5)

    def _relayed(self) -> int:
        """How many streams are on relays. If there are to be any, it gives them some seconds to form."""
        spaces, deadline = list(self.cast.devices[0].spaces.values()), self.rig.now() + SECONDS_TO_RELAY
        while self.cluster.relays and self.rig.now() < deadline:
            if relayed := sum(node.relayed(spaces) for node in self.cluster.nodes):
                return relayed
            time.sleep(0.2)
        return 0

    def _upgrade(self, binary: Path) -> None:
        """All at once, with unsaved and refused writes on the devices and one node behind. Some are killed."""
        print(f"{self.rig.now():6.1f} s  upgrade", flush=True)
        guest = self.writes.refuse_backlog()
        running = [process for process in self.rig.processes if process.is_running()]
        self._node().stop()
        self._probe()
        with self._devices_offline():
            self._linger()
            with self._without_load():
                for process in running:
                    process.stop(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
                self.rig.binary = binary
                for process in self.rig.processes:
                    process.binary = binary
                self.rig.note("operator", "upgrade")
                for process in running:
                    process.start()
        self.cluster.operate("status", "--wait", 100)
        self.writes.retry_refused(guest)
