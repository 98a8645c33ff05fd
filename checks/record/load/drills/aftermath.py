"""Disasters that follow the last look at the apps, each with a witness of what is left. It is the part `aftermath`."""

import contextlib
import subprocess
import time
from random import Random

from load import lulls
from load.drills import damage, folders, old_disks, refills
from load.drills.folders import Copy
from load.drills.hand import RECEIPT, Hand
from load.drills.patience import PATIENCE, wait_for
from load.drills.stage import Stage
from load.drills.witnesses import call_witness, payloads_on
from record import Json
from waits import SetUpFailed, need, say


class Aftermath:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._cluster = stage, stage.cluster
        self._backup, self._spaces = stage.rig.folder / "cluster-backup", list(stage.every_space)
        # It is a member in every backup, and is revoked after the last.
        self._retired = stage.guest(0, ["order"])
        self._cluster.kill(self._retired.device)
        stage.world.pacing.repeat(lambda dice: self._kill_soon(dice, "backup", self._backup), 0.5)

    def _kill_soon(self, dice: Random, verb: str, *rest: object) -> None:
        line = [str(word) for word in (self._stage.rig.program, *self._cluster.words(verb, *rest))]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(line, input=b"", capture_output=True, timeout=dice.expovariate(5))

    def prepare(self) -> None:
        """The last backup adds only what the killed ones have not, so whatever those have skipped stays out."""
        stage = self._stage
        with stage.span("last backup"):
            self._cluster.operate("backup", self._backup)
        stage.grant(self._retired.device, 0, "none")
        # No backup has the latecomer's grant, nor those just before it. It never hears of its revocation.
        for _ in range(3):
            stage.rig.enrol(stage.guest_name(), role="reader")
        self._latecomer = stage.guest(0, ["order"])
        self._cluster.kill(self._latecomer.device)
        stage.grant(self._latecomer.device, 0, "none")

    def play(self) -> None:
        """All processes have been stopped."""
        self._stage.note("aftermath")
        for disaster in (self._lose_two_owners, self._damage, self._restore, self._accept_loss, self._rebuild):
            say(disaster.__name__.lstrip("_"))
            disaster()
        if "follow" in self._stage.world.parts:
            self._lose_all_beside_a_follower()

    def _lose_two_owners(self) -> None:
        """The third has everything by now, and no device is running to help."""
        stage = self._stage
        for node in stage.nodes:
            node.start()
        self._cluster.await_ready()
        lost = stage.owners(stage.prober)[:2]
        for node in lost:
            node.wipe()
        for node in lost:
            node.start()
        refills.open_after_two_losses(stage)
        call_witness(stage, "two losses", [0])

    def _damage(self) -> None:
        """Harms a node, and reads everything through it alone. Then harms a device, and reads all that it had."""
        stage = self._stage
        harmed, office = stage.owners(stage.prober)[0], stage.office
        self._cluster.kill(harmed)
        for pattern in ("store/log/*", "payloads/**/*"):
            damage.flip_bytes(stage, harmed, pattern)
        harmed.start()
        self._cluster.await_ready()
        call_witness(stage, "damage", [0], through=harmed)

        for pattern in ("store/content/**/*", "payloads/**/*"):
            damage.flip_bytes(stage, office, pattern)
        office.start()
        for space in self._spaces:
            self._await_mending(Hand(stage.world, office, space))
        self._cluster.stop(office)

    def _await_mending(self, hand: Hand) -> None:
        def is_mended() -> bool:
            with contextlib.suppress(SetUpFailed):
                found.update(payloads_on(hand, ["order"]))
                return not any(isinstance(payload, int) for payload in found.values())
            return False

        found: Json = {}
        wait_for(f"{hand.device.name} mends its content", is_mended)
        self._stage.note("witness", after="a device's damage", s=hand.space, payloads=found)

    def _knock(self, hand: Hand) -> None:
        """A revoked device tries to write and to sync."""
        reply = hand.send(hand.item("order"), 1500)
        has_synced = hand.sync(1000)[0] == 200
        facts = {"change": reply.get("change"), "is_saved": bool(reply.get("saved")), "has_synced": has_synced}
        self._stage.note("knock", d=hand.device.name, **facts)

    def _restore(self) -> None:
        """From copies of the nodes' folders. A restart without the flag opens nothing."""
        stage, cluster, revoked = self._stage, self._cluster, (self._retired, self._latecomer)
        for node in stage.nodes:
            folders.put_back(node, Copy.BACKUP)
        for node in stage.nodes:
            node.start("--recover")
        self._retired.device.start()
        for node in stage.nodes[:2]:
            self._knock(self._retired)
            cluster.bounce(node)
        self._knock(self._retired)
        for hand in revoked:
            stage.grant(hand.device, 0, "none")
        # The folder's last list is of the two owners' loss. So `open` has to refuse once, and for no other reason.
        unlisted = cluster.attempt(*cluster.words("open"))
        stage.note("unlisted open", code=unlisted.code, said=unlisted.error)
        cluster.operate("open")
        self._latecomer.device.start()
        self._knock(self._latecomer)
        for hand in revoked:
            hand.await_verdicts()
            cluster.kill(hand.device)
        for device in stage.world.members(0):
            device.start()
        wait_for("all agree after the restore", lambda: lulls.all_agree(stage.world))
        call_witness(stage, "restore", self._spaces)

    def _accept_loss(self) -> None:
        """The only holder of a change never comes back. The operator gives that change up, and nothing else."""
        stage, cluster = self._stage, self._cluster
        cluster.kill(*(device for device in stage.world.members(0) if device is not stage.courier.device))
        with old_disks.only_holder_away(stage, "dead", "copy", "dead", 200) as holder:
            ran = cluster.replace(holder, "--accept-loss")
            need(ran.code == 0, f"a loss is accepted: {ran}")
        status = cluster.attempt(*cluster.words("status", "--wait", PATIENCE))
        need(status.code == 0 or "\nclosed to devices:" in status.out, f"at worst spaces are closed: {status}")
        # What was given up may have been a revocation.
        cluster.operate("open")
        stage.courier.choose([RECEIPT])
        stage.courier.save(stage.courier.item(RECEIPT, 200))
        call_witness(stage, "an accepted loss", self._spaces)

    def _rebuild(self) -> None:
        """No device runs, and nobody repeats a revocation, so all that the witness finds is from the backup."""
        stage, cluster = self._stage, self._cluster
        cluster.kill(stage.courier.device)
        self._restore_on_new_nodes()
        for space, space_id in enumerate(stage.world.all_spaces):
            stage.note("members", s=space, listed=cluster.in_space("members", space_id))
        call_witness(stage, "rebuild", self._spaces)

    def _lose_all_beside_a_follower(self) -> None:
        """A device saves until the moment at which the nodes and the follower die. One owner may be away by then."""
        stage, cluster, saved = self._stage, self._cluster, Json()
        writer = stage.guest(stage.depot, [RECEIPT])
        cluster.operate("backup", self._backup)
        follower = cluster.begin(cluster.words("backup", self._backup, "--follow"))

        def save_for(seconds: float) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                change = writer.save(writer.item(RECEIPT, stage.dice.choice([40, 3000, 40_000])))["change"]
                saved[change] = time.time()
                stage.linger(0.03)

        save_for(stage.dice.uniform(3, 6))
        node = stage.owners(writer)[0]
        stage.dice.choice([node.kill, node.pause, node.resume])()
        save_for(stage.dice.uniform(0, 4))
        lost = time.time()
        follower.kill()
        cluster.kill(*stage.nodes, writer.device)
        follower.communicate()
        self._restore_on_new_nodes()
        witness = stage.guest(stage.depot, [RECEIPT], "reader")
        stage.note("followed", lost=lost, saved=saved, found=payloads_on(witness, [RECEIPT]))

    def _restore_on_new_nodes(self) -> None:
        """The command and the nodes are killed on the way."""
        stage, cluster = self._stage, self._cluster
        cluster.scrap(stage.nodes)
        cluster.operate("rebuild", "--yes", *(cluster.new_address() for _ in range(3)))
        for index in cluster.filed():
            cluster.admit(index)
        cluster.await_ready()
        for node in stage.nodes:
            self._kill_soon(stage.dice, "restore", self._backup, "--yes")
            cluster.bounce(node)
        cluster.operate("restore", self._backup, "--yes")
        cluster.await_ready()
        cluster.operate("status")
        cluster.operate("open")
