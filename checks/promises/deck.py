"""Which fault comes when."""

import signal
from collections.abc import Callable
from pathlib import Path
from random import Random

from cluster import OLD_COPY, Cluster
from dead_ends import DeadEnds
from deleting import Deleting
from device import Client, Device
from faults import Faults
from moves import Cast, Moves
from refills import Refills
from relaying import Relaying
from rig import Process, wait_for
from starts import Starts
from writes import Writes

Fault = Callable[[], None]

OTHER_VERSION = "refused a device or node of another version"


class Deck(Moves):
    def __init__(self, cluster: Cluster, cast: Cast, seed: int) -> None:
        super().__init__(cluster, cast, Random(seed))
        self.faults = faults = Faults(cluster, cast, self.random)
        self.starts = starts = Starts(cluster, cast, self.random)
        self.writes = writes = Writes(cluster, cast, self.random)
        self.refills = refills = Refills(cluster, cast, self.random)
        self.relaying = relaying = Relaying(cluster, cast, self.random)
        ends = DeadEnds(cluster, cast, self.random)
        self.scarred_before_upgrade = (0, 1, 3)[seed % 3]
        # Every run plays these, so that every promise is put to the test.
        self.opening: list[Fault] = [faults.revoke, faults.lose_quorum, faults.lose_machine, faults.kill_watcher]
        self.opening += [starts.flip_last_record, writes.interrupt_batch, writes.retry_refused]
        deleting = Deleting(cluster, cast, self.random)
        self.opening += [deleting.delete_space, deleting.erase_objects]
        self.gentle: list[Fault] = [faults.kill, faults.pause, faults.cut_off, faults.cut_at_random, faults.revoke]
        self.gentle += [faults.rewind, faults.restart_all, faults.kill_devices, faults.resize]
        self.usual = [*self.gentle, *self.opening[1:4], faults.wipe, faults.rewind_unannounced, faults.resize]
        self.usual += [starts.hide_saved_change] * 2 + [starts.hide_revocation, starts.wipe_in_turn]
        self.usual += [starts.stop_beside_dead_node, writes.sync_beside_batches, writes.join_many_heads]
        self.usual += [writes.flap_thin_link, starts.ravage_node, deleting.delete_space, deleting.erase_objects]
        self.usual += [refills.scar_beside_dead_node, refills.scar_while_resizing, refills.salvage_only_copy]
        self.usual += [refills.cut_copy, writes.write_many_types]
        self.usual += [starts.stop_beside_silent_node, starts.recall_from_starter]
        self.usual += [ends.remove_folder, ends.remove_device_folder, ends.leave_logs_unread]
        self.usual += [relaying.hit_relays, relaying.hit_owners] * cluster.relays
        # Each with what it needs.
        self.impossible: dict[Fault, str] = {}
        filling: list[Fault] = [ends.fill_disk, ends.fill_all_disks, ends.fill_pledged_disk]
        filling += [ends.upload_too_much, ends.widen_past_disk]
        self._add_if(self.rig.has_small_disks, "--small-disks", filling)
        hanging: list[Fault] = [ends.hang_disk, ends.hang_after_start, ends.hang_two_disks]
        self._add_if(bool(self.rig.hang_library), "a C compiler", hanging)
        # Each with the seconds that must be left for it.
        self.slow: dict[Fault, int] = {faults.replace: 60, refills.scar_running_node: 60, starts.outlive_dead_node: 240}

    def _add_if(self, is_possible: bool, need: str, faults: list[Fault]) -> None:
        if is_possible:
            self.usual += faults
        else:
            self.impossible |= dict.fromkeys(faults, need)
            print(f"not dealt, for want of {need}: {', '.join(fault.__name__ for fault in faults)}")

    def named(self, names: list[str]) -> list[Fault]:
        known = {fault.__name__: fault for fault in [*self.opening, *self.usual, *self.slow, *self.impossible]}
        if unknown := set(names) - known.keys():
            raise SystemExit(f"no such fault: {', '.join(sorted(unknown))}. There are {', '.join(sorted(known))}")
        for name in names:
            if need := self.impossible.get(known[name]):
                raise SystemExit(f"{name} needs {need}")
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
        relayed = sum(self.relaying.relays().values())
        print(f"{self.rig.now():6.1f} s  {fault.__name__}" + f", with {relayed} on relays" * bool(relayed), flush=True)
        with self.rig.during("operator", "fault", name=fault.__name__, relayed=relayed):
            fault()
            self.cluster.wait_until_whole()
        self._linger(0.5)

    def _upgrade(self, binary: Path) -> None:
        """With unsaved and refused writes on the devices and one node behind. Some are killed.

        One device goes first, and meets old nodes. The others go last, and work on beside new nodes until then.
        """
        print(f"{self.rig.now():6.1f} s  upgrade", flush=True)
        guest = self.writes.refuse_backlog()
        devices = [p for p in self.rig.processes if p.is_running() and isinstance(p, Device)]
        early = self.random.choice(self.cast.devices)
        version = self.rig.must("--version").split()[-1]
        self._node().stop()
        self._probe()
        self._switch([early], binary)
        self._linger()
        self._switch([*self.cluster.nodes], binary)
        self.rig.binary = binary
        self.cluster.operate("status", "--wait", 100)
        wait_for(
            "an old device to meet a new node", lambda: any(n.times_logged(OTHER_VERSION) for n in self.cluster.nodes)
        )
        self._linger(8)
        self._switch([*devices], binary)
        for process in self.rig.processes:
            process.binary = binary
        self.rig.note("operator", "upgrade", earlier=version)
        self.writes.retry_refused(guest)

    def _switch(self, processes: list[Process], binary: Path) -> None:
        with self._without_load():
            for process in processes:
                process.stop(self.random.choice([signal.SIGTERM, signal.SIGKILL]))
            for process in processes:
                process.binary = binary
                process.start()
