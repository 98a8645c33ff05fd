"""A space is moved off a full node, to give that room."""

import os
import time

from catalogue import Seen, case
from disks import Disk
from rig import Rig
from waits import NEVER, after, need, waited


@case(70)
def move_frees_nothing_once_the_reserve_is_taken_too(rig: Rig) -> Seen:
    """Another program fills the disk, and then the reserve that the node gives up. In the control it leaves that."""
    disk = rig.disk(Disk, 300, rig.init(4)[0])
    rig.start()
    space = rig.spaces_owned_by((0, 1, 2))[0]
    writer = rig.device("writer", spaces=[space])
    for _ in range(15):
        writer.save("photo", os.urandom(4 << 20))
    need(rig.is_healthy(30), "the cluster is healthy")
    time.sleep(4)
    for _ in range(1 if rig.is_control else 2):
        disk.fill()
        time.sleep(4)
    free = disk.free()
    moved = rig.attempt("space", "move", space, "--to", "1,2,3", *rig.admin, limit=60)
    took = waited(lambda: disk.free() > free + (30 << 20), 45, 1)
    return took == NEVER, f"the move exits {moved.code}, and the photos' room is back {after(took)}"
