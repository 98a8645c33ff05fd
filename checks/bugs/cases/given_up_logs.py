"""A power cut comes just after a confirmed call, and leaves the inode of the commit log damaged."""

import subprocess

from cases.damaged_inodes import _ruin_inode
from catalogue import Seen, case
from disks import Ext4
from rig import Rig
from waits import shell


@case(10)
def a_confirmed_selection_is_given_up_with_a_commit_log_that_fsck_would_bring_back(rig: Rig) -> Seen:
    """In the control nothing tries to open the device before the repair."""
    rig.start()
    disk = rig.disk(Ext4, 100)
    office, tablet = rig.device("office"), rig.device("tablet", ["order"], disk=disk)
    manual = office.save("manual", {"title": "axles"})["id"]
    tablet.sync()
    shell("sync", "-f", disk.path)
    tablet.select(["order", "manual"])
    tablet.kill()
    disk.cut_power()
    _ruin_inode(disk, max(tablet.data.glob("store/index-1/commits/*")))
    device = ["--device", tablet.data]
    opened = None if rig.is_control else rig.attempt("status", *device).code
    disk.unmount()
    subprocess.run(["e2fsck", "-fy", disk.image], capture_output=True)
    shell("mount", "-o", "loop", disk.image, disk.path)
    rig.instep("sync", *device)
    got = rig.attempt("get", manual, *device)
    return got.code != 0, f"`status` exits {opened}; after fsck and `sync`, `get` exits {got.code}: {got.error[-90:]}"
