"""A bit is flipped in the inode of a file beside a device's store. In the controls `sync` does not use that file."""

import os
import subprocess
from pathlib import Path

from catalogue import Seen, case
from disks import PAGE, Ext4
from rig import Rig
from waits import need, shell


def _ruin_inode(disk: Ext4, file: Path) -> None:
    inode = file.stat().st_ino
    disk.unmount()
    found = shell("debugfs", "-R", f"imap <{inode}>", disk.image).split()
    offset = int(found[-3].rstrip(",")) * PAGE + int(found[-1], 16) + 8
    with disk.image.open("r+b") as image:
        os.pwrite(image.fileno(), bytes([os.pread(image.fileno(), 1, offset)[0] ^ 1]), offset)
    shell("mount", "-o", "loop,errors=continue", disk.image, disk.path)
    need(not os.access(file, os.R_OK), "the file system refuses the file with the damaged inode")


def _sync_beside(rig: Rig, pattern: str, needs_fsck: bool = False) -> Seen:
    """If the device `needs_fsck`, it has to name the file, and to sync after that."""
    rig.start()
    disk = rig.disk(Ext4, 100)
    office, tablet = rig.device("office"), rig.device("tablet", disk=disk)
    office.save("photo", os.urandom(200_000))
    tablet.sync()
    rig.offline(tablet)
    order = tablet.create("order", {"title": "axle"})["id"]
    tablet.stop()
    theirs = office.save("order", {"title": "wheel"})["id"]
    _ruin_inode(disk, max(tablet.data.glob("api/import.lock" if rig.is_control else pattern)))
    rig.online(tablet)
    device = ["--device", tablet.data]
    checked = rig.attempt("verify", "--repair", tablet.data)
    ran = rig.attempt("sync", *device, limit=20)
    if needs_fsck and ran.code != 0 and pattern in ran.error:
        disk.unmount()
        need(subprocess.run(["e2fsck", "-fy", disk.image], capture_output=True).returncode < 4, "fsck mends the disk")
        shell("mount", "-o", "loop", disk.image, disk.path)
        ran = rig.attempt("sync", *device, limit=20)
    office.sync()
    got = rig.attempt("get", theirs, *device).code
    seen = f"`verify --repair` exits {checked.code}, `sync` {ran.code}, `get` {got}; saved: {office.has(order)}"
    return ran.code != 0 or not office.has(order), f"{seen}; {ran.error[-200:]}"


@case(30)
def a_damaged_inode_of_the_empty_lock_file_keeps_a_device_from_opening(rig: Rig) -> Seen:
    return _sync_beside(rig, ".lock")


@case(30)
def a_damaged_inode_of_the_address_file_keeps_a_device_from_opening(rig: Rig) -> Seen:
    return _sync_beside(rig, "api/address")


@case(30)
def a_damaged_inode_of_a_saved_photo_keeps_a_sync_from_ending(rig: Rig) -> Seen:
    return _sync_beside(rig, "payloads/*/*/*")


@case(30)
def a_damaged_inode_of_the_hosts_lock_keeps_a_device_from_opening(rig: Rig) -> Seen:
    return _sync_beside(rig, "api/host.lock")


@case(30)
def a_damaged_inode_of_the_token_is_not_named_or_outlasts_fsck(rig: Rig) -> Seen:
    return _sync_beside(rig, "token", needs_fsck=True)


@case(30)
def a_damaged_inode_of_the_cluster_file_is_not_named_or_outlasts_fsck(rig: Rig) -> Seen:
    return _sync_beside(rig, "cluster.toml", needs_fsck=True)
