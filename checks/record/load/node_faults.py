"""What befalls nodes."""

import shutil
import time
from pathlib import Path
from random import Random

from load.world import World
from processes import Node
from waits import shell


def old_folder(node: Node) -> Path:
    return Path(f"{node.data}.old")


def copy_folder(node: Node, to: Path) -> None:
    node.kill()
    shutil.rmtree(to, ignore_errors=True)
    if node.data.exists():
        shell("cp", "-a", node.data, to)
    node.start()


def outage(world: World, dice: Random) -> None:
    """A fault that loses no data."""
    what = dice.choice(["kill", "kill", "stop", "pause", "isolate", "pair", "deaf", "copy", "slow", "many"])
    nodes, nap = list(world.nodes), world.pacing.nap
    node = dice.choice(nodes)
    victims = [node]
    if what == "many" and world.has_zones and dice.random() < 0.7:
        victims = [other for other in nodes if other.index % 3 == node.index % 3]
    elif what == "many":
        victims = dice.sample(nodes, dice.choice([2, len(nodes)]))

    def work() -> None:
        if what in ("kill", "stop", "many"):
            for victim in victims:
                (victim.stop if what == "stop" else victim.kill)()
            nap(dice, 3 if what == "many" else 7)
            for victim in victims:
                victim.start()
        elif what == "copy":
            copy_folder(node, old_folder(node))
        elif what == "pause":
            node.pause()
            nap(dice)
            node.resume()
        elif what == "slow":
            with node.faulty_fsyncs(f"delay_enter={dice.choice([30, 300, 2000])}ms"):
                nap(dice)
        elif what == "deaf":
            with world.cut_off(world.devices, [node], dice):
                nap(dice)
        else:
            with world.parted(node, nodes if what == "isolate" else [dice.choice(nodes)], dice.random() < 0.4):
                nap(dice)

    world.fault(what, victims, work)


def _damage(node: Node, dice: Random) -> None:
    files = [path for path in node.data.rglob("*") if path.is_file() and path.stat().st_size > 4096]
    logs = [path for path in files if "log" in str(path.relative_to(node.data))]
    for path in dice.sample(files, min(len(files), 5)) + logs[:1]:
        with path.open("r+b") as file:
            file.seek(dice.randrange(min(path.stat().st_size, 1 << 20) - 100))
            file.write(dice.randbytes(dice.choice([1, 100])))


def loss(world: World, dice: Random) -> None:
    """One owner at a time loses data, and the next only once the cluster has been healthy."""

    def work() -> None:
        node.kill()
        if what == "damage":
            _damage(node, dice)
        else:
            node.wipe()
        if what == "old disk":
            old_folder(node).rename(node.data)
        world.pacing.nap(dice, 3)
        node.start(*(["--recover"] if dice.random() < 0.3 else []))

    with world.shape:
        if not world.is_healthy(15):
            return
        node, what = dice.choice(world.nodes), "wipe"
        if old_folder(node).exists() and dice.random() < 0.8:
            what = "old disk"
        elif "damage" in world.parts and dice.random() < 0.7:
            what = "damage"
        world.fault(what, [node], work)
        while not world.pacing.over.is_set() and not world.is_healthy(10):
            pass
        node = dice.choice(world.nodes)
        world.fault("copy", [node], lambda: copy_folder(node, old_folder(node)))


def storm(world: World, dice: Random) -> None:
    """An owner of the busy space is cut off from its peers and then killed, so that it alone has some offers."""

    def work() -> None:
        with world.parted(node, list(world.nodes)):
            time.sleep(dice.choice([0, 0.2, 0.8]))
            if dice.random() < 0.7:
                node.kill()
                time.sleep(dice.choice([0, 1]))
                node.start()

    if owners := [it for it in world.nodes if not world.lock(it).locked() and it.space(world.spaces[0])]:
        node = dice.choice(owners)
        world.fault("cut and kill", [node], work)
