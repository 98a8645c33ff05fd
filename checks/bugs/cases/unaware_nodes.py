"""Folders are put back from before a node's replacement, of which only a second admin folder's cluster file tells."""

import shutil

from catalogue import Seen, case
from rig import Rig
from waits import NEVER, until, waited


def _is_let_in(rig: Rig, nodes_have_old_file: bool) -> Seen:
    old, before, second = rig.start(), rig.folder / "before.toml", rig.folder / "second"
    rig.back_up()
    shutil.copy(rig.map, before)
    successor = rig.new_node()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}", "--no-wait")
    successor.start()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}")
    shutil.copytree(rig.cluster / "journal", second / "journal")
    for name in ("admin.key", "cluster.toml"):
        shutil.copy(rig.cluster / name, second)
    for node in rig.nodes:
        node.wipe()
    for node in old:
        node.restore()
        node.map = before if nodes_have_old_file and not rig.is_control else second / "cluster.toml"
        node.start("--recover")
    until(lambda: old[0].is_ready() and old[1].is_ready(), "the other two have recovered")
    waited(old[2].is_ready, 6)

    rig.attempt("cluster", "remove-node", second, successor.index)
    if not nodes_have_old_file and not rig.is_control:
        for node in old:
            node.restart()
        rig.ready()
    rig.attempt("cluster", "status", second)
    opened = rig.attempt("cluster", "open", second)
    has_new_work = False
    if opened.code == 0:
        shutil.copy(second / "cluster.toml", rig.map)
        tablet = rig.device("tablet")
        tablet.save("order", {"title": "from after the opening"})
        has_new_work = waited(lambda: old[2].digest(rig.space) == tablet.status()["digest"], 10) < NEVER
    return has_new_work, f"`open` exits {opened.code}; the replaced node has a new order: {has_new_work}"


@case(15)
def open_lets_in_a_replaced_key_if_the_nodes_have_an_older_cluster_file(rig: Rig) -> Seen:
    """In the control they have the newest, as the admin folder has."""
    return _is_let_in(rig, True)


@case(15)
def open_lets_in_a_replaced_key_if_the_nodes_restart_after_remove_node(rig: Rig) -> Seen:
    """That command overwrites the file that they start with. In the control they do not restart."""
    return _is_let_in(rig, False)
