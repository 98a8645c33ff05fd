"""What wiping and leaving cost, or leave behind, on a disk that is short or has had a fault."""

import os
import signal
import time
from pathlib import Path

from catalogue import Seen, case
from disks import Disk, files_with
from processes import HOST, Device
from rig import Rig
from waits import NEVER, Repeating, after, need, side_by_side, until, waited


@case(70)
def one_erasure_on_a_short_disk_drops_a_type_whose_copy_would_fit(rig: Rig) -> Seen:
    """The type takes 9 MB, and 15 MiB are free. The app makes small writes meanwhile, but not in the control."""
    rig.start()
    disk = rig.disk(Disk, 400)
    office, tablet = rig.device("office"), rig.device("tablet", disk=disk)
    erased, *others = (manual["id"] for manual in office.fill("manual", 900, 10_000))
    office.sync()
    tablet.sync()
    time.sleep(2)
    disk.fill(leave=15 << 20)
    time.sleep(2)
    late = office.save("manual", {"title": "doors"})["id"]
    until(lambda: tablet.get(late).get("state") == "pending", "the short disk leaves an object pending", 20)
    rig.instep("space", "erase", rig.space, erased, "--yes", *rig.admin)
    with Repeating(0.05, lambda: rig.is_control or tablet.create("order", {})):
        time.sleep(35)
    need(tablet.status()["connected"], "the tablet is connected")
    left = sum(map(tablet.has, others))
    return left < len(others), f"{left} of {len(others)} other manuals are left, with {disk.free() >> 20} MiB free"


@case(60)
def an_erased_object_stays_in_a_spare_that_once_failed_to_open(rig: Rig) -> Seen:
    """At one start, one call to open the commit log's spare gives EIO. In the control it is only slow."""
    rig.start()
    tablet, secret = rig.device("tablet"), os.urandom(16).hex()
    customer = tablet.save("customer", {"name": secret})["id"]
    tablet.stop()
    (spare,) = tablet.data.glob("store/index-1/spare-commits/*")
    trace, fault = rig.folder / "trace", "delay_enter=1ms" if rig.is_control else "error=EIO"
    # Each thread's calls are counted apart, so only the one that opens the store is traced.
    tablet.prefix = [
        "strace",
        "-DqqI1",
        f"-o{trace}",
        "-etrace=openat",
        f"-einject=openat:{fault}:when=1",
        f"-P{spare}",
    ]
    tablet.spawn("device", "run", tablet.data, "--http", f"{HOST}:{tablet.http_port}")
    tablet.prefix = []
    until(lambda: not tablet.is_running() or tablet.status(), "the device opens, or fails to")
    if tablet.is_running():
        tracer = int(Path(f"/proc/{tablet.pid}/status").read_text().partition("TracerPid:")[2].split()[0])
        need(tracer, "strace has attached")
        os.kill(tracer, signal.SIGTERM)
    else:
        tablet.start()
    tablet.sync()
    need(trace.read_text().count("EIO") == (not rig.is_control), "just that call has failed")
    rig.instep("space", "erase", rig.space, customer, "--yes", *rig.admin)
    until(lambda: tablet.get(customer).get("error") == "erased", "the tablet hears of the erasure")
    if waited(lambda: not files_with(tablet.data, secret.encode()), 35, 1) == NEVER:
        tablet.restart()
        time.sleep(15)
    left = files_with(tablet.data, secret.encode())
    return bool(left), f"files that have the erased name: {left}"


def _full_of_keys(rig: Rig) -> tuple[Device, Disk, bytes]:
    """A tablet whose space is mostly keys, its full disk, and a part of one key. Long keys only keep this quick."""
    rig.start()
    disk = rig.disk(Disk, 200)
    tablet = rig.device("tablet", disk=disk)
    keys = [os.urandom(120).hex() for _ in range(8000)]
    side_by_side(lambda key: tablet.create("order", {}, f"key={key}"), keys, 3)
    tablet.sync()
    for _ in range(3):
        disk.fill()
        time.sleep(1.5)
    sample = keys[0][20:].encode()
    need(files_with(tablet.data, sample), "the tablet's files have the key")
    return tablet, disk, sample


@case(90)
def leaving_a_full_disk_keeps_the_keys_although_room_comes(rig: Rig) -> Seen:
    """Another program frees most of the disk 3 s after the leaving. In the control it does so before."""
    tablet, disk, sample = _full_of_keys(rig)
    if not rig.is_control:
        tablet.ok("DELETE", tablet.base)
        time.sleep(3)
    disk.unfill()
    if rig.is_control:
        time.sleep(2)
        tablet.ok("DELETE", tablet.base)
    took = waited(lambda: not files_with(tablet.data, sample), 40, 1)
    return took == NEVER, f"the keys went {after(took)}"


@case(70)
def a_restart_fills_the_disk_that_leaving_has_freed(rig: Rig) -> Seen:
    """Removing the keys takes all that leaving freed, so their merge has no room. The control does not restart."""
    tablet, disk, sample = _full_of_keys(rig)
    tablet.ok("DELETE", tablet.base)
    until(lambda: disk.free() > 1 << 20, "leaving frees some room", 20)
    time.sleep(12)
    freed = disk.free()
    if not rig.is_control:
        tablet.restart()
    time.sleep(25)
    seen = (
        f"{freed >> 10} KiB were free, and now {disk.free() >> 10}; the keys are in {files_with(tablet.data, sample)}"
    )
    return disk.free() < freed // 2, seen
