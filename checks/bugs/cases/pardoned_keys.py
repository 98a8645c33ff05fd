"""Folders are put back from before a node's replacement, and the cluster is opened from a second admin folder."""

import shutil

from catalogue import Seen, case
from rig import Rig
from waits import NEVER, need, until, waited


@case(40)
def refused_open_from_a_second_folder_lets_a_replaced_key_in(rig: Rig) -> Seen:
    """That folder has the key, the newest cluster file and the journal. In the control `open` is run from the first."""
    old = rig.start()
    rig.back_up()
    successor = rig.new_node()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}", "--no-wait")
    successor.start()
    rig.instep("cluster", "replace-node", rig.cluster, f"2={successor.address}")
    second = rig.folder / "second"
    shutil.copytree(rig.cluster / "journal", second / "journal")
    for name in ("admin.key", "cluster.toml"):
        shutil.copy(rig.cluster / name, second)
    for node in rig.nodes:
        node.wipe()
    for node in old:
        node.restore()
        node.start("--recover")
    until(lambda: old[0].is_ready() and old[1].is_ready(), "the other two have recovered")
    need(waited(old[2].is_ready, 8) == NEVER, "the replaced node is kept out")

    folder = rig.cluster if rig.is_control else second
    rig.attempt("cluster", "status", folder)
    refused = rig.attempt("cluster", "open", folder)
    is_in = waited(old[2].is_ready, 8) < NEVER
    rig.attempt("cluster", "remove-node", folder, successor.index)
    rig.attempt("cluster", "status", folder)
    opened = rig.attempt("cluster", "open", folder)
    has_new_work = False
    if opened.code == 0:
        tablet = rig.device("tablet")
        tablet.save("order", {"title": "from after the opening"})
        has_new_work = waited(lambda: old[2].digest(rig.space) == tablet.status()["digest"], 10) < NEVER
    seen = f"`open` exits {refused.code}; the replaced node is ready: {is_in}; the next `open` exits {opened.code}"
    return is_in or has_new_work, f"{seen}; that node has a new order: {has_new_work}"
