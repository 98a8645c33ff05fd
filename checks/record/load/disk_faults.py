"""Full disks and power cuts, on nodes and devices."""

import signal
import time
from random import Random

from disks import Ext4
from load.world import World
from processes import Device, Node, Process


def _fill(world: World, what: str, process: Process, leave: int, seconds: float) -> None:
    began, disk = time.time(), world.disks[process]
    try:
        disk.fill(leave)
        world.pacing.wait(seconds)
    finally:
        disk.unfill()
        world.record.add("fault", t0=began, what=what, who=[process.name])


def fill_a_node(world: World, dice: Random) -> None:
    node = dice.choice([it for it in world.disks if isinstance(it, Node)])
    _fill(world, "full", node, dice.choice([0, 0, 5 << 20, 45 << 20]), dice.uniform(1, 8))


def fill_a_device(world: World, dice: Random) -> None:
    device = dice.choice([it for it in world.disks if isinstance(it, Device)])
    _fill(world, "device full", device, dice.choice([0, 0, 200_000, 5_000_000, 20_000_000]), dice.uniform(1, 10))


def cut_power(world: World, dice: Random) -> None:
    machines: list[Node | Device] = [*world.nodes[:3], *world.devices[2:] * 2]
    victims = machines[:3] if dice.random() < 0.1 else [dice.choice(machines)]

    def work() -> None:
        began = time.time()
        for victim in victims:
            victim.send(signal.SIGKILL)
        for victim in victims:
            victim.kill()
            disk = world.disks[victim]
            assert isinstance(disk, Ext4)
            disk.cut_power()
            world.record.add("power", d=victim.name, t0=began)
        for victim in victims:
            victim.start()

    world.fault("device power" if isinstance(victims[0], Device) else "power", victims, work)
