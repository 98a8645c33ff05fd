"""What an operator does to a running cluster, and what has to come of it."""

import time
import tomllib
from collections.abc import Callable

from cluster import ZONES, Cluster, expect, until


def rebuild_a_zone(cluster: Cluster, is_silent: bool = False) -> None:
    lost, before = [index for index, node in cluster.nodes().items() if node["zone"] == "west"], cluster.owners()
    (cluster.freeze if is_silent else cluster.kill)(lost)
    until(lambda: not cluster.status()["spaces_unavailable"], "all spaces are said to save")
    expect(len(cluster.status()["spaces_lacking_a_copy"]) == len(before), "not every space is said to lack a copy")
    expect("whole zone" in cluster.operate("repair", "--after=0s", code=1), "a repair does not refuse to drop it")
    new = cluster.operate_with_new_nodes("replace-node", *(f"{old}={cluster.new_address()}" for old in lost))
    heirs = dict(zip(lost, new, strict=True))
    expected = {space: [heirs.get(node, node) for node in owners] for space, owners in before.items()}
    expect(cluster.owners() == expected, "the new nodes are not exactly in the old ones' places")


def rebuild_a_silent_zone(cluster: Cluster) -> None:
    """Machines that lose their power close no connection."""
    rebuild_a_zone(cluster, is_silent=True)


def add_a_third_as_many_nodes(cluster: Cluster) -> None:
    places = [f"{cluster.new_address()}@{ZONES[at % 3]}" for at in range(len(cluster.nodes()) // 3)]
    before, version = cluster.owners(), cluster.status()["map_version"]
    new = cluster.operate_with_new_nodes("add-node", *places)
    expect(cluster.status()["map_version"] == version + 1, "it has taken more than one map")
    gainers = {node for space, owners in cluster.owners().items() for node in owners if node not in before[space]}
    expect(gainers and gainers <= set(new), f"nodes {gainers} have gained spaces, and {new} are new")


def abort_a_stuck_change(cluster: Cluster) -> None:
    """One new node has a mistyped address, another starts, and an old one is dead."""
    nodes, before, dead = cluster.nodes(), cluster.owners(), min(cluster.nodes())
    cluster.kill([dead])
    cluster.operate("add-node", f"{cluster.new_address()}@west", f"{cluster.new_address()}@north", "--no-wait")
    started = max(cluster.nodes())
    cluster.start([started])
    until(lambda: "copied" in cluster.status()["nodes"][-1]["state"], "the node that has started copies")
    cluster.operate("abort")
    expect((cluster.nodes(), cluster.owners()) == (nodes, before), "the cluster is not as it was")
    cluster.kill([started])
    cluster.start([dead])


def repair_after_a_death(cluster: Cluster) -> None:
    dead = max(cluster.nodes())
    cluster.kill([dead])
    cluster.operate("repair")
    expect(dead in cluster.nodes(), "a repair has not waited")
    # As its timer does.
    until(lambda: cluster.operate("repair", "--after=3s") and dead not in cluster.nodes(), "a repair removes it")


def move_the_largest_space(cluster: Cluster) -> None:
    before, largest = cluster.owners(), max(cluster.spaces().values(), key=lambda space: space["bytes"])["id"]
    cluster.run("space", "move", largest, *cluster.admin)
    moved = [space for space, owners in cluster.owners().items() if set(owners) != set(before[space])]
    expect(moved == [largest], f"these spaces have moved: {moved}")


def move_a_node_to_another_address(cluster: Cluster) -> None:
    node, before = min(cluster.nodes()), cluster.owners()
    cluster.kill([node], cleanly=True)
    cluster.operate("set-address", node, cluster.new_address())
    cluster.start([node])
    expect(cluster.owners() == before, "spaces have moved")


def rebalance(cluster: Cluster) -> None:
    print(" ", cluster.operate("rebalance"))
    ranges = tomllib.loads(cluster.file.read_text())["range"]
    expect(ranges[0]["from"] == 0 and all("group" in it for it in ranges), "some ids are in no group")


def do_nothing(_: Cluster) -> None:
    """For comparison."""
    time.sleep(2)


Drill = Callable[[Cluster], None]
ON_A_NEW_CLUSTER: list[Drill] = [
    do_nothing,
    rebuild_a_zone,
    add_a_third_as_many_nodes,
    abort_a_stuck_change,
    repair_after_a_death,
    move_the_largest_space,
    move_a_node_to_another_address,
    rebalance,
    rebuild_a_silent_zone,
]
AFTER_AN_UPGRADE: list[Drill] = [do_nothing, rebalance, rebuild_a_zone]
