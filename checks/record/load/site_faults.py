"""What befalls boxes, and the devices that come and go at their sites."""

import shutil
from random import Random

from load.boxes import Box
from load.world import World


def outage(world: World, dice: Random) -> None:
    box = dice.choice(world.boxes)
    kinds = ["kill", "kill", "stop", "pause", "wipe", "cut off", "cut off", "copy"]
    kinds += ["old disk"] * 2 * box.has_copy("old") + ["revoke"] * ("rights" in world.parts)
    what = dice.choice(kinds)
    world.fault(f"box {what}", [box], lambda: _play(world, box, what, dice))


def _play(world: World, box: Box, what: str, dice: Random) -> None:
    nap = world.pacing.nap
    if what == "pause":
        box.pause()
        nap(dice, 12)
        box.resume()
    elif what == "cut off":
        # Half the time it is the site's uplink that is down.
        crew = [it for it, near in list(world.whereabouts.boxes.items()) if near is box and dice.random() < 0.5]
        with world.cut_off([box], list(world.rig.nodes), dice), world.held(crew) as free:
            with world.cut_off(free, list(world.rig.nodes), dice):
                nap(dice, 15)
    elif what == "revoke":
        space = dice.choice(world.spaces)
        world.commands.in_space("box revoke", ["revoke", space, box.id], is_calm=True, box=box.name)
        nap(dice, 6)
        world.admit(box)
    else:
        (box.stop if what == "stop" else box.kill)()
        if what == "copy":
            box.copy_to("old")
        elif what in ("wipe", "old disk"):
            box.put_back("empty" if what == "wipe" else "old")
            # Every node that the copy knows may have been replaced since.
            shutil.copy(world.rig.map, box.data / "cluster.toml")
        nap(dice, dice.choice([2, 12]))
        box.start()


def move(world: World, dice: Random) -> None:
    device = dice.choice(world.devices + world.bystanders)

    def work() -> None:
        world.whereabouts.move(device, dice.choice([*world.boxes, *world.boxes, None]))
        if dice.random() < 0.7:
            device.wake()

    world.fault("device move", [device], work)
