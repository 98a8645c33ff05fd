"""Changes of the cluster's map."""

import time
from random import Random

from load.world import World
from processes import Node
from waits import aside, until


def _start_once_known(world: World, node: Node) -> None:
    until(lambda: node.key.exists() and node.address in world.rig.map.read_text(), "the node has a key", 200)
    node.start()
    world.nodes.append(node)


def change(world: World, dice: Random) -> None:
    rig = world.rig
    with world.shape:
        kinds = ["replace", "add", "rebalance"]
        kinds += ["move"] * 4 if len(world.nodes) > 3 else []
        kinds += ["remove"] * 2 if len(world.nodes) > world.options.nodes else []
        what = dice.choice(kinds)
        old = dice.choice([node for node in world.nodes if node.space(world.spaces[0])] or world.nodes)
        lines: dict[str, list[object]] = {
            "move": ["space", "move", dice.choice(world.spaces), *rig.admin],
            "rebalance": ["cluster", "rebalance", rig.cluster],
            "add": ["cluster", "add-node", rig.cluster, world.place(len(rig.nodes))],
            "replace": ["cluster", "replace-node", rig.cluster, f"{old.index}={rig.next_address()}"],
            "remove": ["cluster", "remove-node", rig.cluster, old.index],
        }
        if what in ("move", "rebalance"):
            world.commands.run("map", lines[what], what=what)
            return
        if what != "add":
            world.leaving.add(old)
        if what != "remove":
            aside(_start_once_known, world, rig.new_node())
        for _ in range(25):
            if world.commands.run("map", lines[what], what=what):
                break
            time.sleep(2)
        else:
            world.record.add("stuck", what=what)
            return
        if what != "add":
            with world.lock(old):
                world.nodes.remove(old)
                old.kill()
