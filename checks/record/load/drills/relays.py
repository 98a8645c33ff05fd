"""Faults of the nodes that have devices on them as relays, and of the owners that those follow."""

import contextlib
import time
from collections.abc import Callable

from load.drills.stage import Stage
from processes import Node
from waits import NO_ANSWER

SECONDS_TO_RELAY = 10


def _relayed(stage: Stage, node: Node) -> int:
    """How many devices' streams it serves beyond those of the spaces that it owns."""
    with contextlib.suppress(*NO_ANSWER):
        streams = int(node.metric("subscriptions"))
        return max(0, streams - sum(node.space(space).get("devices", 0) for space in stage.world.all_spaces))
    return 0


def _find_relays(stage: Stage) -> list[Node]:
    """Gives them some seconds to form."""
    end, relays = time.monotonic() + SECONDS_TO_RELAY, list[Node]()
    while not relays and time.monotonic() < end:
        time.sleep(0.2)
        relays = [node for node in stage.nodes if _relayed(stage, node)]
    stage.note("relays", who=[node.name for node in relays])
    return relays


def _each_way(stage: Stage, choose: Callable[[list[Node]], Node]) -> None:
    for how in stage.dice.sample(["dead", "frozen", "cut off", "wiped"], 4):
        node = choose(_find_relays(stage))
        with stage.away(node, "dead" if how == "wiped" else how):
            if how == "wiped":
                node.wipe()
            stage.probe()
            stage.linger(6)
        stage.cluster.await_ready()


def hit_relays(stage: Stage) -> None:
    _each_way(stage, lambda relays: stage.dice.choice(relays or stage.nodes))


def hit_owners(stage: Stage) -> None:
    """Each in turn, so that every relay loses the one that it follows."""
    owners = iter(stage.owners(stage.prober) * 2)
    _each_way(stage, lambda _: next(owners))
