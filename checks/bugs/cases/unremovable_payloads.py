"""A photo is erased whose file on one node has a damaged inode."""

import os

from cases.damaged_inodes import _ruin_inode
from cases.suspected import _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import NEVER, until, waited


@case(30)
def an_erased_photo_with_a_damaged_inode_stays_on_a_node_that_shows_as_healthy(rig: Rig) -> Seen:
    """In the control the inode is sound."""
    disks, node, office = _start_on_images(rig), rig.nodes[0], rig.device("office")
    photo = office.save("photo", os.urandom(200_000))["id"]
    until(lambda: any(node.data.glob("payloads/*/*/*")), "the node has the photo")
    node.stop()
    file = max(node.data.glob("payloads/*/*/*"))
    if not rig.is_control:
        _ruin_inode(disks[0], file)
    node.start()
    rig.ready()
    rig.instep("space", "erase", "yard", photo, "--yes", *rig.admin)
    stays = waited(lambda: not any(file.name in names for _, _, names in os.walk(node.data)), 15) == NEVER
    status = rig.attempt("cluster", "status", rig.cluster, "--wait", "5")
    is_told = status.code != 0 and "1 deleted payloads" in status.out + status.error
    return stays != is_told, f"its file stays: {stays}; `cluster status` exits {status.code} with {status.out!r}"
