"""Disks are full before anybody deletes, and the first reserve has been taken too."""

import os
import time

from catalogue import Seen, case
from disks import Disk
from rig import Rig
from waits import NEVER, after, need, waited


def _erase_on_full_disks(rig: Rig, count: int) -> Seen:
    """Another program fills so many disks, then the reserve that each gives up, and ends. The control leaves that."""
    nodes = rig.init()[:count]
    disks = [rig.disk(Disk, 200, node) for node in nodes]
    rig.start()
    writer = rig.device("writer")
    photos = [it["id"] for it in writer.fill("photo", 100, 400_000)]
    writer.flush()
    need(rig.is_healthy(30), "the cluster is healthy")
    time.sleep(4)
    for _ in range(1 if rig.is_control else 2):
        for disk in disks:
            disk.fill()
        time.sleep(4)
    free = disks[0].free()
    erased = rig.attempt("space", "erase", "yard", *photos, "--yes", *rig.admin, limit=60)
    took = waited(lambda: disks[0].free() > free + (25 << 20), 45, 1)
    kept = [name for name in os.listdir(nodes[0].data) if name.endswith("-reserve")]
    return took == NEVER, f"`space erase` exits {erased.code}, the room is back {after(took)}, and it keeps {kept}"


@case(100)
def full_owners_take_no_erasure_although_they_have_their_second_reserves(rig: Rig) -> Seen:
    return _erase_on_full_disks(rig, 3)


@case(70)
def one_full_owner_keeps_erased_photos_although_it_has_its_second_reserve(rig: Rig) -> Seen:
    return _erase_on_full_disks(rig, 1)
