"""What an admin does to spaces: rights, erasures, rules of retention and deletions."""

from collections.abc import Callable
from random import Random

from load.world import WRITABLE, World
from waits import waited


def _insist(world: World, command: Callable[[], bool]) -> None:
    while not command() and not world.pacing.over.wait(0.5):
        pass


def lower_rights(world: World, dice: Random) -> None:
    """For a few seconds."""
    device, space = dice.choice(world.devices[1:4]), dice.randrange(len(world.spaces))
    role = dice.choice(["none", "reader", "writer", "writer"])
    taken = dice.sample(["order", "memo", "photo", "form", "read", "cust"], 3)
    write = [kind for kind in WRITABLE if kind not in taken]
    # As with `sign`, new names of a type that has ever been create-only wait for two minutes after a disaster.
    create = ["sign", *(kind for kind in taken[:2] if kind != "cust" or "disaster" not in world.parts)]

    def lower() -> None:
        _insist(world, lambda: world.grant(device, space, role, write, create))

    def lower_unheard() -> None:
        with world.cut_off([device], list(world.rig.nodes), dice):
            if device in world.links:
                world.links[device].cut()
            world.pacing.nap(dice, 2)
            lower()
            world.pacing.nap(dice, 2)
        device.wake()

    if "refusals" in world.parts and dice.random() < 0.7:
        world.fault("device offline", [device], lower_unheard)
    else:
        lower()
    world.pacing.nap(dice)
    _insist(world, lambda: world.grant(device, space))


def erase(world: World, dice: Random) -> None:
    space = dice.randrange(len(world.spaces))
    kind = dice.choice(["order", "cust", "photo", "photo", "read", "form", "sign"])
    ids = world.hearsay[space].ids[kind]
    if len(ids) > 3:
        object_id = ids.pop(0) if "churn" in world.parts and kind == "order" else dice.choice(ids[3:][-8:])
        if world.commands.in_space("erase", ["erase", world.spaces[space], object_id, "--yes"], s=space, o=object_id):
            world.erased.append((space, object_id))


def change_keep(world: World, dice: Random) -> None:
    usual = world.options.keep
    keep = dice.choice([usual // 2, usual // 2, usual, usual, usual * 2, None])
    world.retain(dice.randrange(len(world.spaces)), keep, even_if_edited=dice.random() < 0.4)


def fill_and_delete(world: World, dice: Random) -> None:
    """A space of junk, so that owners compact the files that also hold the others."""
    rig, name = world.rig, f"scratch{dice.randrange(10**9)}"
    created = rig.attempt("space", "create", name, *rig.admin)
    if created.code != 0:
        return
    device = rig.enrol(name, [created.out], role=None)
    try:
        if rig.attempt("space", "grant", name, device.id, "--role", "writer", *rig.admin).code == 0:
            device.start()
            device.select("all")
            device.fill("junk", 4500, 15000)
            waited(lambda: world.pacing.over.is_set() or device.is_saved(), 20)
    finally:
        device.wipe()
    world.commands.run("deletion", ["space", "delete", name, "--yes", *rig.admin])
