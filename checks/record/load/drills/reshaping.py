"""What an operator does to a running cluster. Each drill records the cluster's shape before and after."""

import contextlib
import time
from collections.abc import Iterator

from load.drills.cluster import ZONES
from load.drills.patience import wait_for
from load.drills.stage import Stage
from record import Json
from waits import need


def _shape(stage: Stage) -> Json:
    cluster = stage.cluster
    return {"nodes": cluster.file()["node"], "owners": cluster.owners(), "version": cluster.status()["map_version"]}


@contextlib.contextmanager
def _reshaping(stage: Stage, what: str) -> Iterator[Json]:
    """The block adds its own facts."""
    began, before, facts = time.time(), _shape(stage), Json()
    yield facts
    stage.note("reshaped", t0=began, what=what, before=before, after=_shape(stage), **facts)
    stage.cluster.await_health()


def _with_new_nodes(stage: Stage, verb: str, *places: str) -> list[int]:
    """Runs one command, and starts the nodes that it asks for meanwhile. Gives those."""
    cluster = stage.cluster
    before, version = cluster.filed().keys(), cluster.status()["map_version"]
    command = cluster.begin(cluster.words(verb, *places))
    wait_for("the file has the new nodes", lambda: cluster.filed().keys() - before or command.poll() is not None)
    new, status = sorted(cluster.filed().keys() - before), cluster.status()
    stage.note("unstarted", before=version, version=status["map_version"], moving_to=status["moving_to_version"])
    for index in new:
        cluster.admit(index)
    said = command.communicate(timeout=300)[0]
    need(command.returncode == 0, f"{verb} succeeds: {said}")
    return new


def _rebuild_a_zone(stage: Stage, is_silent: bool) -> None:
    cluster = stage.cluster
    lost = [node for node in stage.nodes if cluster.filed()[node.index]["zone"] == ZONES[1]]
    with _reshaping(stage, "zone") as facts:
        for node in lost:
            (node.pause if is_silent else node.kill)()
        wait_for("all spaces are said to save", lambda: not cluster.status()["spaces_unavailable"])
        facts["lacking"] = len(cluster.status()["spaces_lacking_a_copy"])
        repair = cluster.attempt(*cluster.words("repair", "--after=0s"))
        facts["repair"] = {"code": repair.code, "err": repair.error}
        new = _with_new_nodes(stage, "replace-node", *(f"{old.index}={cluster.new_address()}" for old in lost))
        facts["heirs"] = [[old.index, heir] for old, heir in zip(lost, new, strict=True)]
    cluster.scrap(lost)


def rebuild_a_zone(stage: Stage) -> None:
    _rebuild_a_zone(stage, is_silent=False)


def rebuild_a_silent_zone(stage: Stage) -> None:
    """Machines that lose their power close no connection."""
    _rebuild_a_zone(stage, is_silent=True)


def add_a_third_as_many_nodes(stage: Stage) -> None:
    places = [f"{stage.cluster.new_address()}@{ZONES[at % 3]}" for at in range(len(stage.nodes) // 3)]
    with _reshaping(stage, "growth") as facts:
        facts["new"] = _with_new_nodes(stage, "add-node", *places)


def abort_a_stuck_change(stage: Stage) -> None:
    """One new node has a mistyped address, another starts, and an old one is dead."""
    cluster, dead = stage.cluster, stage.nodes[0]
    with _reshaping(stage, "abort"):
        cluster.kill(dead)
        cluster.operate("add-node", *(f"{cluster.new_address()}@{zone}" for zone in ZONES[1:]), "--no-wait")
        started = cluster.admit(max(cluster.filed()))
        wait_for("the node that has started copies", lambda: "copied" in cluster.status()["nodes"][-1]["state"])
        cluster.operate("abort")
        cluster.scrap([started])
        cluster.admit(dead.index)


def repair_after_a_death(stage: Stage) -> None:
    cluster, dead = stage.cluster, stage.nodes[-1]

    def is_removed_by_the_timer() -> bool:
        cluster.operate("repair", "--after=3s")
        return dead.index not in cluster.filed()

    with _reshaping(stage, "repair") as facts:
        cluster.scrap([dead])
        cluster.operate("repair")
        facts["has_waited"] = dead.index in cluster.filed()
        wait_for("a repair removes the dead node", is_removed_by_the_timer)


def move_the_largest_space(stage: Stage) -> None:
    with _reshaping(stage, "move") as facts:
        facts["space"] = max(stage.cluster.spaces().values(), key=lambda space: space["bytes"])["id"]
        stage.cluster.in_space("move", facts["space"])


def move_a_node_to_another_address(stage: Stage) -> None:
    cluster, node = stage.cluster, stage.nodes[0]
    with _reshaping(stage, "address"):
        cluster.stop(node)
        cluster.operate("set-address", node.index, cluster.new_address())
        cluster.admit(node.index)


def rebalance(stage: Stage) -> None:
    with _reshaping(stage, "rebalance") as facts:
        stage.cluster.operate("rebalance")
        facts["ranges"] = stage.cluster.file()["range"]


def do_nothing(_: Stage) -> None:
    """For comparison of the times of saves."""
    time.sleep(2)


DRILLS = [do_nothing, rebuild_a_zone, add_a_third_as_many_nodes, abort_a_stuck_change, repair_after_a_death]
DRILLS += [move_the_largest_space, move_a_node_to_another_address, rebalance, rebuild_a_silent_zone]
