"""Logs that are damaged past their parity, and copies that are cut."""

import time

from load.drills import damage, old_disks, outages, wires
from load.drills.hand import RECEIPT, SIZES
from load.drills.patience import SECONDS_TO_GO_WRONG, wait_for
from load.drills.stage import THIN_KBIT, Stage
from processes import Node
from record import SET_APART
from waits import need


def _lengthen_log(stage: Stage) -> None:
    courier = stage.courier
    courier.choose([RECEIPT])
    for _ in range(3 * damage.SCAR_BYTES // (16 << 10)):
        courier.save(courier.item(RECEIPT, 16 << 10))
    courier.leave_receipt(40)


def _has_a_log_apart(node: Node) -> bool:
    return any(node.data.glob("store/set-apart-*"))


def _scar_until_noticed(stage: Stage, node: Node) -> None:
    """Starts the node, if it is stopped."""

    def times_noticed() -> int:
        return node.log_file.read_bytes().count(SET_APART.encode())

    before = times_noticed()
    damage.scar(stage, node)
    if not node.is_running():
        node.start()
    wait_for(f"{node.name} sets its log apart", lambda: times_noticed() > before)


def _await_salvage(stage: Stage, node: Node) -> None:
    stage.cluster.await_ready([node])
    wait_for(f"{node.name} deletes its old log", lambda: not _has_a_log_apart(node))


def _kill_now_and_then(stage: Stage, nodes: list[Node]) -> None:
    for _ in range(stage.dice.randrange(4)):
        stage.linger(stage.dice.choice([0.02, 0.2, 1]))
        stage.cluster.bounce(stage.dice.choice(nodes))


def scar_running_node(stage: Stage) -> None:
    """It has to notice by itself. It is killed a few times on the way back, and then serves a new device alone."""
    guest, node = old_disks.stopped_guest(stage, stage.depot), stage.owners(stage.courier)[0]
    _lengthen_log(stage)
    _scar_until_noticed(stage, node)
    stage.probe()
    _kill_now_and_then(stage, [node])
    _await_salvage(stage, node)
    old_disks.read_through(stage, node, guest)


def scar_beside_dead_node(stage: Stage) -> None:
    """The clean stop makes a pledge, so the node comes back from one peer."""
    _lengthen_log(stage)
    dead, node, _ = stage.owners(stage.courier)
    with stage.away(dead, "dead"):
        stage.courier.leave_receipt(stage.dice.choice(SIZES))
        time.sleep(SECONDS_TO_GO_WRONG)
        stage.cluster.stop(node)
        _scar_until_noticed(stage, node)
        _kill_now_and_then(stage, [node])
        stage.cluster.await_ready([node])
        stage.courier.leave_receipt(stage.dice.choice(SIZES))
    _await_salvage(stage, node)


def scar_while_resizing(stage: Stage) -> None:
    def scar() -> None:
        node.kill()
        _scar_until_noticed(stage, node)

    _lengthen_log(stage)
    node = stage.owners(stage.courier)[0]
    outages.resize_beside(stage, scar)
    if node in stage.nodes:
        _await_salvage(stage, node)


def open_after_two_losses(stage: Stage) -> None:
    """The third owner may have missed a revocation, so the spaces must stay closed until an operator has looked."""
    stage.cluster.await_ready()
    stage.note("two losses", closed=len(stage.cluster.status()["closed_spaces"]))
    stage.cluster.operate("open")
    stage.cluster.await_ready()


def salvage_only_copy(stage: Stage) -> None:
    """Changes are saved on two owners. One is wiped, and the other's log is damaged where the third has it all."""
    _lengthen_log(stage)
    scarred, wiped, third = stage.owners(stage.courier)
    place = damage.place_for_scar(stage, scarred)
    stage.cluster.bounce(third)
    stage.cluster.await_ready([third])
    with stage.away(third, "dead"):
        for size in (200, 300_000):
            stage.courier.leave_receipt(size)
        stage.cluster.kill(scarred)
        wiped.wipe()
        damage.scar(stage, scarred, place)
        stage.cluster.attempt("verify", "--repair", scarred.data)
        need(_has_a_log_apart(scarred), f"`verify --repair` sets the damaged log of {scarred.name} apart")
    for node in stage.dice.sample([scarred, wiped], 2):
        node.start()
        stage.linger(1)
    _kill_now_and_then(stage, [scarred, wiped, third])
    _await_salvage(stage, scarred)
    open_after_two_losses(stage)


def _await_mending(node: Node) -> None:
    wait_for(f"{node.name} scrubs", lambda: node.metric("scrub_passes_total"))
    wait_for(f"{node.name} mends all", lambda: not node.metric("damaged_trees") and node.is_ready())


def scar_before_upgrade(stage: Stage) -> None:
    """The earlier program mends no owner, one or all three in its own way, which the later one then finds."""
    _lengthen_log(stage)
    for node in stage.owners(stage.courier)[: (0, 1, 3)[stage.world.options.seed % 3]]:
        guest = old_disks.stopped_guest(stage, stage.depot)
        stage.cluster.stop(node)
        damage.scar(stage, node)
        node.start()
        stage.cluster.await_ready([node])
        old_disks.read_through(stage, node, guest)
        _await_mending(node)


def cut_copy(stage: Stage) -> None:
    """A wiped owner copies over a thin link. That is cut again and again, and either end may be killed."""
    _lengthen_log(stage)
    taker, *givers = stage.owners(stage.courier)
    link = stage.link_of(taker)
    taker.wipe()
    link.shape(THIN_KBIT * len(givers))
    taker.start()
    wait_for(f"{taker.name} has a digest", lambda: taker.digest(stage.world.all_spaces[stage.depot]))
    for _ in range(3):
        stage.linger(1)
        with stage.wires.without(wires.dials([taker], givers, resets=stage.dice.random() < 0.5)):
            stage.linger(stage.dice.choice([0.5, 5]))
    _kill_now_and_then(stage, [taker, *givers])
    link.shape(0)
