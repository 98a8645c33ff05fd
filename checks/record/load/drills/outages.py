"""Failures of processes and links, revocations, and small changes of the map."""

from collections.abc import Callable, Sequence

from load.drills import folders, wires
from load.drills.cluster import frozen
from load.drills.folders import Copy
from load.drills.hand import RECEIPT
from load.drills.patience import PATIENCE_MS
from load.drills.stage import Stage
from processes import Node, Process
from waits import need


def kill(stage: Stage) -> None:
    node = stage.any_node()
    with stage.away(node, "dead"):
        stage.probe()
        stage.linger()
        folders.take(node, Copy.OLD)


def pause(stage: Stage) -> None:
    with stage.away(stage.any_node(), "frozen"):
        stage.probe()
        stage.linger(6)


def cut_off(stage: Stage) -> None:
    with stage.isolated([stage.any_node()], from_devices=stage.dice.random() < 0.5):
        stage.probe()
        stage.linger(6)


def cut_at_random(stage: Stage) -> None:
    """Each way between two nodes, and from the devices to a node, is open, silent or reset."""
    for _ in range(3):
        sides: list[Sequence[Process]] = [stage.devices(), *([node] for node in stage.nodes)]
        ways = [(callers, node) for node in stage.nodes for callers in sides]
        cut = [way for way in ways if stage.dice.random() < 2 / 3]
        cuts = [it for callers, node in cut for it in wires.dials(callers, [node], stage.dice.random() < 0.5)]
        with stage.wires.without(cuts):
            stage.linger()


def lose_quorum(stage: Stage) -> None:
    """No node reaches another, while devices reach them all. Then one of them may lose its disk."""
    with stage.isolated(stage.nodes, from_devices=False):
        with stage.span("no quorum"):
            stage.prober.send(stage.prober.item(RECEIPT), 500)
            stage.linger(3)
        if stage.dice.random() < 0.5:
            wipe(stage)


def wipe(stage: Stage) -> None:
    node = stage.any_node()
    stage.cluster.kill(node)
    node.wipe()
    node.start()


def _rewind(stage: Stage, *flags: str) -> None:
    node = stage.any_node()
    stage.cluster.kill(node)
    folders.put_back(node, Copy.OLD)
    node.start(*flags)


def rewind(stage: Stage) -> None:
    _rewind(stage, "--recover")


def rewind_unannounced(stage: Stage) -> None:
    _rewind(stage)


def _restart_all(stage: Stage, lost: list[Node]) -> None:
    with frozen(*stage.nodes):
        stage.cluster.kill(*stage.nodes)
    for node in lost:
        node.wipe()
    for node in stage.nodes:
        node.start()


def restart_all(stage: Stage) -> None:
    _restart_all(stage, [])


def lose_machine(stage: Stage) -> None:
    """All stop at once, so whatever was on the lost one alone has had no time to spread."""
    _restart_all(stage, [stage.any_node()])


def kill_devices(stage: Stage) -> None:
    for device in stage.dice.sample(stage.world.devices, 3):
        with stage.device_down(device):
            pass
        stage.linger(0.5)


def kill_watcher(stage: Stage) -> None:
    """It has fsynced nothing for a write of its own, and comes back with no node to hide what it has lost."""
    watcher = stage.guest(0, ["order"])
    stage.linger(0.5)
    watcher.objects("order")
    stage.cluster.kill(watcher.device)
    with stage.offline(watcher.device):
        watcher.device.start()
        need(watcher.objects("order")[0] == 200, "a restarted device lists its objects")
    stage.dismiss(watcher)


def write_as_a_reader(stage: Stage) -> None:
    reader = stage.guest(0, ["order"], role="reader")
    reader.send(reader.item("order"), must="be refused")
    stage.dismiss(reader)


def revoke(stage: Stage) -> None:
    """A new device works a little, and is revoked either while it runs or while it has offline writes."""
    guest = stage.guest(0, ["order", "photo"])

    def work() -> None:
        for _ in range(10):
            stage.dice.choice([guest.create, guest.edit, guest.edit, guest.batch])()

    work()
    if stage.dice.random() < 0.5:
        stage.cluster.kill(guest.device)
        guest.put_by_command()
        stage.grant(guest.device, 0, "none")
        guest.put_by_command()
        guest.device.start()
    else:
        stage.grant(guest.device, 0, "none")
    guest.send(guest.item("order"), PATIENCE_MS, must="be refused")
    work()
    guest.await_verdicts()
    guest.objects("order")
    stage.dismiss(guest)


def finish_moving(stage: Stage) -> None:
    stage.cluster.await_health()
    stage.cluster.hand_out_the_file()
    folders.back_up(stage.nodes)
    for node in stage.nodes:
        if not folders.path_of(node, Copy.OLD).exists():
            folders.take(node, Copy.OLD)


def resize_beside(stage: Stage, harm: Callable[[], None]) -> None:
    cluster = stage.cluster
    if len(stage.nodes) > stage.world.options.nodes:
        zones = [cluster.filed()[node.index].get("zone") for node in stage.nodes]
        fullest = max(zones, key=zones.count)
        leaving = stage.dice.choice([node for node, zone in zip(stage.nodes, zones, strict=True) if zone == fullest])
        cluster.operate("remove-node", leaving.index, "--no-wait")
        harm()
        cluster.operate("remove-node", leaving.index)
        cluster.scrap([leaving])
    else:
        cluster.operate("add-node", cluster.new_address() + "@z0" * stage.world.has_zones, "--no-wait")
        cluster.admit(max(cluster.filed()))
        harm()
    finish_moving(stage)


def resize(stage: Stage) -> None:
    """Adds or removes a node, and kills another while the spaces move."""
    node = stage.any_node()

    def bounce() -> None:
        stage.linger(0.3)
        node.kill()
        node.start()

    resize_beside(stage, bounce)


def replace(stage: Stage) -> None:
    lost = stage.any_node()
    stage.cluster.kill(lost)
    ran = stage.cluster.replace(lost)
    need(ran.code == 0, f"{lost.name} is replaced while all others are whole: {ran}")
    finish_moving(stage)
