"""Nodes that answer the operator, and are of no use to their spaces."""

import fcntl
import os
import struct
import time

from catalogue import Seen, case
from disks import Disk, Ext4
from rig import Rig
from waits import NEVER, after, need, shell, waited

EXT4_IOC_SHUTDOWN = 0x8004587D


def _repair_is_silent(rig: Rig) -> Seen:
    done = rig.attempt("cluster", "repair", rig.cluster, "--after", "5s", limit=90)
    is_silent = done.code == 0 or "nothing to repair" in done.out
    need(is_silent or not rig.is_control, f"the repair of a sound cluster succeeds: {done}")
    return is_silent and not rig.is_control, f"repair exits with {done.code}: {done.out}{done.error[-200:]}"


@case(40)
def repair_succeeds_beside_a_node_that_is_cut_off(rig: Rig) -> Seen:
    """The node answers the operator, and none of its peers."""
    nodes = rig.start(6)
    spaces = rig.spaces(12)
    while not any(nodes[0].space(space) for space in spaces):
        spaces.append(rig.new_space(f"more{len(spaces)}"))
    if not rig.is_control:
        rig.firewall.cut(nodes[0], nodes[1:])
    time.sleep(20)
    return _repair_is_silent(rig)


@case(40)
def repair_succeeds_beside_an_idle_node_whose_disk_is_full(rig: Rig) -> Seen:
    """Nothing is written afterwards, so the node has every change."""
    nodes = rig.init()
    disk = rig.disk(Disk, 300, nodes[0])
    rig.start()
    need(rig.is_healthy(20), "the cluster is healthy")
    if not rig.is_control:
        disk.fill()
        need(waited(lambda: not nodes[0].is_ready(), 40) < NEVER, "the node notices")
    return _repair_is_silent(rig)


@case(60)
def an_idle_node_stays_ready_on_a_file_system_that_has_failed(rig: Rig) -> Seen:
    """Every call on the file system fails with EIO. The control pauses the node instead."""
    nodes = rig.init()
    disk = rig.disk(Ext4, 256, nodes[0])
    rig.start()
    office = rig.device("office")
    office.save("order", {"no": 1})
    need(rig.is_healthy(20), "the cluster is healthy")
    time.sleep(8)
    if rig.is_control:
        nodes[0].pause()
    else:
        folder = os.open(disk.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", 1))
        os.close(folder)
    took = waited(lambda: not nodes[0].is_ready(), 40)
    is_healthy = rig.is_healthy(0)
    repair = rig.attempt("cluster", "repair", rig.cluster, "--after", "5s", limit=120)
    saved = office.time_to_save("order", {"no": 2}, 10)
    seen = f"not ready {after(took)}; healthy: {is_healthy}; repair exits with {repair.code}; saved {after(saved)}"
    return took == NEVER or is_healthy or repair.code == 0 or saved == NEVER, seen


@case(40)
def an_idle_node_stays_ready_on_a_frozen_file_system(rig: Rig) -> Seen:
    """The fsync of a clean file returns there. In the control something is written."""
    nodes = rig.init()
    disk = rig.disk(Ext4, 256, nodes[0])
    rig.start()
    office = rig.device("office") if rig.is_control else None
    need(rig.is_healthy(20), "the cluster is healthy")
    time.sleep(8)
    shell("fsfreeze", "--freeze", disk.path)
    try:
        if office:
            office.save("order", {})
        took = waited(lambda: not nodes[0].is_ready(), 25)
    finally:
        shell("fsfreeze", "--unfreeze", disk.path)
    return took == NEVER, f"it is not ready {after(took)}"
