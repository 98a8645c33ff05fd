"""Most or all nodes lose their data some seconds after a backup, and are restored as the manual says."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random

from load.node_faults import copy_folder
from load.timers import Timers
from load.world import World
from processes import Node


def _copy_of(node: Node) -> Path:
    return Path(f"{node.data}.copy")


@contextlib.contextmanager
def _without_other_faults(world: World) -> Iterator[None]:
    with contextlib.ExitStack() as held:
        for node in world.nodes:
            held.enter_context(world.lock(node))
        yield


def _rebuild(world: World) -> None:
    """At the same addresses, so that devices find the new nodes."""
    world.commands.in_cluster("rebuild", *(world.place(node.index) for node in world.nodes), "--yes", is_calm=True)
    keys = sorted(world.rig.cluster.glob("node-*.key"), key=lambda key: int(key.stem.removeprefix("node-")))
    for node, key in zip(world.nodes, keys[-len(world.nodes) :], strict=True):
        node.key = key


def _forget_cutoffs(world: World) -> None:
    """As if the cluster's folder had not been copied after the last expiries, so that only devices have those."""
    for entry in world.rig.cluster.glob("journal/0*"):
        with contextlib.suppress(FileNotFoundError):
            if "cut_off" in entry.read_text():
                entry.unlink()
                world.record.add("lost cutoff")


def _lose(world: World, how: str, dice: Random) -> float:
    """Gives a time at which the data was gone."""
    victims = dice.sample(world.nodes, len(world.nodes) - 1) if how == "all but one" else world.nodes
    for node in victims:
        node.wipe()
    lost_at = time.time()
    if "lost-cutoffs" in world.parts:
        _forget_cutoffs(world)
    if how == "rebuild":
        _rebuild(world)
    for node in victims:
        if how == "copies":
            _copy_of(node).rename(node.data)
        node.start(*(["--recover"] if how in ("copies", "all") else []))
    world.rig.ready()
    return lost_at


def _restore(world: World, backup: Path) -> bool:
    return any(world.commands.in_cluster("restore", backup, "--yes", is_calm=calm) for calm in (False, False, True))


def _open(world: World, *flags: str) -> bool:
    for _ in range(30):
        if world.commands.in_cluster("open", *flags):
            return True
        time.sleep(0.5)
    return False


def strike(world: World, timers: Timers, dice: Random) -> None:
    how, backed_up_at = dice.choice(["copies", "all", "all but one", "rebuild"]), time.time()
    if how == "copies":
        with _without_other_faults(world):
            for node in world.nodes:
                copy_folder(node, _copy_of(node))
    elif not timers.backed_up_at and not timers.back_up(is_calm=True):
        return
    world.pacing.wait(dice.uniform(3, 10) / (3 if "hectic" in world.parts else 1))
    with _without_other_faults(world), timers.backup_lock:
        began = time.time()
        lost_at, is_restored = _lose(world, how, dice), True
        if how != "copies":
            assert timers.backed_up_at
            backed_up_at, is_restored = timers.backed_up_at, _restore(world, timers.backup)
        if how == "copies" or not is_restored:
            # The cluster may lack what the backup has, so further runs would rightly fail.
            timers.forget_backup()
        times = {"t0": began, "backup": backed_up_at, "lost": lost_at, "opening": time.time()}
        is_open = _open(world) if is_restored else _open(world, "--accept-loss")
        world.record.add("disaster", how=how, is_restored=is_restored, is_open=is_open, **times)
