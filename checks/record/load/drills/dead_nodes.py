"""Two owners are stopped, killed and harmed while the third is dead or silent."""

import signal
import time

from load.drills import folders, old_disks, wires
from load.drills.folders import Copy
from load.drills.hand import RECEIPT, SIZES
from load.drills.patience import SECONDS_TO_GO_WRONG
from load.drills.stage import THIN_KBIT, Stage
from processes import Node

SECONDS_DEAD = 90


def restart(stage: Stage, nodes: list[Node], number: signal.Signals, harm: str = "") -> None:
    """The first is harmed meanwhile. Saving has to go on afterwards."""
    stage.cluster.kill(*nodes, number=number)
    if harm:
        old_disks.harm(stage, nodes[0], harm)
    for node in nodes:
        node.start()
    stage.cluster.await_ready(nodes)
    stage.probe()
    stage.courier.leave_receipt(stage.dice.choice(SIZES))
    stage.linger(4)


def stop_beside_dead_node(stage: Stage) -> None:
    """A clean stop needs no minute's notice."""
    dead, *others = stage.owners(stage.prober)
    with stage.away(dead, "dead"):
        stage.probe()
        time.sleep(SECONDS_TO_GO_WRONG)
        for node in others:
            restart(stage, [node], signal.SIGTERM)
        # Later drills go back to this disk, with its pledge and its note.
        folders.take(others[0], Copy.OLD)


def stop_beside_silent_node(stage: Stage) -> None:
    """The clean stop comes while the link to the silent one still stands."""
    silent, stopped, _ = stage.owners(stage.prober)
    with stage.away(silent, "frozen"):
        restart(stage, [stopped], signal.SIGTERM)


def recall_from_starter(stage: Stage) -> None:
    """Two are pledged, and a batch reaches one alone. That one starts again, meets the device, and is wiped."""
    guest, devices = stage.guest(stage.depot, [RECEIPT]), stage.devices()
    guest.listen()
    third, taker, partner = stage.owners(guest)
    links = [stage.link_of(node) for node in (taker, partner)]
    taker_is_hidden = wires.dials(devices, [taker], resets=True)
    partner_is_hidden = wires.dials(devices, [partner], resets=True)
    pair_is_parted = wires.between([taker], [partner], resets=True)
    third_is_hidden = wires.between([third], [partner], resets=True) + wires.dials(devices, [third], resets=True)
    with stage.world.pacing.lull():
        # Not dead, since the acknowledgements of a node that has just started do not count.
        with stage.away(third, "frozen"):
            time.sleep(SECONDS_TO_GO_WRONG)
            restart(stage, [taker], signal.SIGTERM)
            stage.wires.cut(partner_is_hidden)
            guest.save(guest.item(RECEIPT, 40))
            # Enough for the question that comes before a write is logged, and too little for the write.
            for link in links:
                link.shape(THIN_KBIT)
            # So long that the device asks whether it is saved before it sends it again.
            for _ in range(6):
                guest.send_all([guest.item(RECEIPT, 15_000) for _ in range(3)])
            time.sleep(0.2)
            stage.cluster.kill(taker)
            stage.wires.cut(pair_is_parted + third_is_hidden + taker_is_hidden)
            for link in links:
                link.cut()
                link.shape(0)
        taker.start()
        # The third acknowledges the batch meanwhile.
        time.sleep(2)
        stage.wires.heal(taker_is_hidden)
        guest.sync((SECONDS_TO_GO_WRONG + 2) * 1000)
        stage.cluster.kill(guest.device)
        taker.wipe()
        with stage.away(third, "frozen"):
            stage.wires.heal(partner_is_hidden + pair_is_parted)
            taker.start()
            stage.courier.sync(3 * SECONDS_TO_GO_WRONG * 1000)
            stage.courier.objects(RECEIPT)
    stage.wires.heal(third_is_hidden)
    guest.device.start()
    stage.dismiss(guest)


def outlive_dead_node(stage: Stage) -> None:
    """The others are then killed singly and together, and come back on old and empty disks too."""
    dead, one, other = stage.owners(stage.prober)
    folders.take(one, Copy.NEW)
    with stage.away(dead, "dead"):
        with stage.world.pacing.lull():
            time.sleep(SECONDS_DEAD - 10)
        time.sleep(10)
        for nodes in ([one], [other], [one, other], [other, one]):
            restart(stage, nodes, signal.SIGKILL)
        restart(stage, [one, other], signal.SIGTERM)
        restart(stage, [one], signal.SIGKILL, "copy")
        restart(stage, [other], signal.SIGKILL, "wipe")
        folders.take(one, Copy.NEW)
        stage.courier.leave_receipt(200)
        # A node that sees a copy drops its notes, and its partner then has to wait for the dead one.
        restart(stage, [one, other], signal.SIGKILL, "snapshot")
        folders.take(other, Copy.OLD)
