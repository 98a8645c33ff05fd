"""Folders are put back from before a node's replacement, and it is opened from an admin folder of that time."""

import shutil

from catalogue import Seen, case
from rig import Rig
from waits import NEVER, need, until, waited


@case(30)
def open_from_an_older_folder_lets_in_a_key_that_the_nodes_keep_out(rig: Rig) -> Seen:
    """The nodes start with the newest cluster file. In the control the second folder has that too."""
    old, second = rig.start(), rig.folder / "second"
    rig.back_up()
    shutil.copytree(rig.cluster, second)
    successor = rig.new_node()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}", "--no-wait")
    successor.start()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}")
    if rig.is_control:
        shutil.copy(rig.map, second)
    for node in rig.nodes:
        node.wipe()
    for node in old:
        node.restore()
        node.start("--recover")
    until(lambda: old[0].is_ready() and old[1].is_ready(), "the other two have recovered")
    need(waited(old[2].is_ready, 8) == NEVER, "the replaced node is kept out")

    rig.attempt("cluster", "status", second)
    opened = rig.attempt("cluster", "open", second)
    is_in, has_new_work = waited(old[2].is_ready, 8) < NEVER, False
    if opened.code == 0:
        shutil.copy(second / "cluster.toml", rig.map)
        tablet = rig.device("tablet")
        tablet.save("order", {"title": "from after the opening"})
        has_new_work = waited(lambda: old[2].digest(rig.space) == tablet.status()["digest"], 10) < NEVER
    return is_in, f"`open` exits {opened.code}; the replaced node is ready: {is_in}; it has a new order: {has_new_work}"
