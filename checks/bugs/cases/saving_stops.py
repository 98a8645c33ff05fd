"""A space stops saving although two of its owners are sound."""

import os
import random
import time
from collections.abc import Sequence

from catalogue import Seen, case
from disks import Btrfs, Disk, FaultyDisk
from network import Link
from processes import Device, Node
from rig import Rig
from waits import NEVER, Repeating, after, need, now, side_by_side, until, waited


def _is_saved(device: Device, limit: int) -> Seen:
    took = device.time_to_save("note", {"n": 2}, limit)
    return took == NEVER, f"a small write was saved {after(took)}; the device says: {device.status()['problem']}"


@case(90, is_by_name=True)
def one_upload_stalls_all_owners(rig: Rig) -> Seen:
    """700 MiB go to disks that write 25 MB a second. In the control another program writes as much to each."""
    disks = [rig.disk(FaultyDisk, 1200, node) for node in rig.init()]
    for disk in disks:
        disk.written_bytes_per_s.value = 25_000_000
    nodes = rig.start()
    office, tablet = rig.device("office", spaces=[rig.new_space("drawings")]), rig.device("tablet")
    times, unready = [0.0], set[str]()

    def write_beside(disk: Disk) -> None:
        with (disk.path / "other").open("wb", buffering=0) as file:
            for _ in range(700 // 16):
                file.write(bytes(16 << 20))
                os.fdatasync(file.fileno())

    with (
        Repeating(0.1, lambda: times.append(tablet.time_to_save("note", {"n": 1}, 5))),
        Repeating(0.5, lambda: unready.update(node.name for node in nodes if not node.is_ready())),
    ):
        if rig.is_control:
            side_by_side(write_beside, disks, 3)
        else:
            office.create("cad", os.urandom(1 << 20) * 700)
            waited(lambda: office.is_saved() or max(times) > 3, 200, 0.5)
    return max(times) > 3 or bool(unready), f"a note was saved {after(max(times))}; not ready meanwhile: {unready}"


def start_on_small_disks(rig: Rig, mib: int) -> list[Node]:
    for node in rig.init():
        rig.disk(Disk, mib, node)
    return rig.start()


def upload_photos(rig: Rig, spaces: Sequence[str], each: int) -> None:
    """Six cameras upload so many photos of 1 to 6 MiB each, side by side, and are switched off. 12 fill 200 MiB."""
    cameras = [rig.device(f"camera{number}", ["photo"], spaces, waits=False) for number in range(6)]

    def shoot(camera: Device) -> None:
        for number in range(each):
            camera.at(spaces[number % len(spaces)]).create("photo", os.urandom(random.randrange(1 << 20, 6 << 20)))

    side_by_side(shoot, cameras, 6)
    time.sleep(10)
    for camera in cameras:
        camera.wipe()


def _restart_on_full_disks(rig: Rig) -> tuple[Seen, list[Node]]:
    """Restarts each node, at most 5 s after the last. Gives whether saving has stopped, and who is not ready then.

    In the control the photos stop before the disks are full."""
    nodes, tablet = start_on_small_disks(rig, 200), rig.device("tablet", ["note"])
    upload_photos(rig, [rig.space], 2 if rig.is_control else 12)
    rig.ready()
    tablet.save("note", {"n": 1})
    for node in nodes:
        node.restart()
        waited(node.is_ready, 5)
    return _is_saved(tablet, 65), [node for node in nodes if not node.is_ready()]


@case(100)
def restart_on_full_disks_stops_the_space_for_good(rig: Rig) -> Seen:
    (is_stuck, seen), unready = _restart_on_full_disks(rig)
    took = waited(lambda: all(node.is_ready() for node in unready), 30)
    return is_stuck or took == NEVER, f"{seen}; all nodes were ready {after(took)}"


@case(100)
def restart_on_full_disks_takes_over_5_s(rig: Rig) -> Seen:
    _, unready = _restart_on_full_disks(rig)
    return bool(unready), f"the nodes that are not ready say {[node.ask('/readyz') for node in unready]}"


@case(220)
def one_death_after_a_pledge_on_full_disks(rig: Rig) -> Seen:
    """One owner is paused for 70 s, and later another dies. In the control the disks do not get full."""
    nodes, tablet = start_on_small_disks(rig, 200), rig.device("tablet", ["note"])
    upload_photos(rig, [rig.space], 4 if rig.is_control else 12)
    third, _, victim = sorted(nodes, key=lambda node: node.metric("missing_payloads"))
    third.pause()
    time.sleep(70)
    third.resume()
    time.sleep(30)
    tablet.save("note", {"n": 1})
    rig.is_healthy(30)
    victim.kill()
    return _is_saved(tablet, 75)


@case(110)
def one_death_while_an_owner_fetches_many_photos(rig: Rig) -> Seen:
    """It has missed 6,000 and has 5 Mbit/s, and saving stops at the pledge. The control has those bytes in 1,500."""
    count, size = (1500, 120_000) if rig.is_control else (6000, 30_000)
    survivor, victim, late = rig.init()
    for node in (survivor, victim):
        link = Link(5000, buffer=65_536)
        link.carry(late, [node])
        link.carry(node, [late])
    nodes = rig.start()
    camera, tablet = rig.device("camera", ["photo"]), rig.device("tablet", ["note"])
    rig.firewall.part(late, nodes)
    camera.fill("photo", count, size)
    camera.flush(200)
    camera.kill()
    rig.firewall.join(late, nodes)
    until(
        lambda: all(it.is_ready() and it.space(rig.space)["objects"] == count for it in nodes), "all have the records"
    )
    victim.kill()
    longest, end = 0.0, now() + 75
    while now() < end and longest <= 10:
        longest = max(longest, tablet.time_to_save("note", {"n": 1}, 10))
        time.sleep(0.5)
    need(survivor.has_logged("the pledges have changed") or longest > 10, "the two pledge")
    return longest > 10, f"the slowest note was saved {after(longest)}, {now() - end + 75:.0f} s after the death"


@case(100)
def two_full_disks_stop_a_space_with_two_sound_owners(rig: Rig) -> Seen:
    """Changes that those two cannot save use up the others' room for unsaved ones. In the control the two are dead."""
    full = rig.init(4)[2:]
    disks = [rig.disk(Disk, 30, node) for node in full]
    rig.start()
    *stuck, healthy = rig.spaces_owned_by((0, 2, 3), (1, 2, 3), (0, 1, 2))
    tablet = rig.device("tablet", spaces=[healthy])
    loggers = [rig.device(f"logger{number}", ["log"], stuck) for number in range(9)]
    for node, disk in zip(full, disks, strict=True):
        if rig.is_control:
            node.kill()
        else:
            disk.fill()
    tablet.save("note", {"n": 1})
    for logger in loggers * 6:
        for space in stuck:
            logger.at(space).fill("log", 640, 16_000)
    time.sleep(5)
    return _is_saved(tablet, 65)


def _uploads_past_a_quota(rig: Rig, count: int) -> Seen:
    """150 MiB meet quotas of 100, and their device is switched off. The control has disks of 100 MiB."""
    if rig.is_control:
        start_on_small_disks(rig, 100)
    else:
        disk = rig.disk(Btrfs, 2048)
        for node in rig.init():
            node.data = disk.folder_with_quota(node.name, 100)
        rig.start()
    office, tablet = rig.device("office"), rig.device("tablet", spaces=[rig.new_space("other")])
    for _ in range(count):
        office.create("cad", os.urandom((150 << 20) // count))
    until(lambda: "no room" in (office.status()["problem"] or ""), "the device says that there is no room", 60)
    time.sleep(10)
    need(not office.is_saved(), "the uploads do not fit")
    office.kill()
    for _ in range(100):
        tablet.create("note", {"text": os.urandom(5000).hex()})
    took = waited(tablet.is_saved, 120)
    return took == NEVER, f"100 notes in another space were saved {after(took)}"


@case(140)
def upload_over_a_quota_stops_every_space(rig: Rig) -> Seen:
    return _uploads_past_a_quota(rig, 1)


@case(140)
def many_uploads_fill_a_quota_and_stop_every_space(rig: Rig) -> Seen:
    return _uploads_past_a_quota(rig, 600)


@case(90)
def wiped_owner_spends_its_room_on_third_copies(rig: Rig) -> Seen:
    """Two videos are too large for one of its co-owners, so it has to hold them. In the control it has room for all."""
    wiped, small, _ = rig.init()
    rig.disk(Disk, 400 if rig.is_control else 200, wiped)
    rig.disk(Disk, 75, small)
    rig.start()
    camera = rig.device("camera")
    for _ in range(2):
        camera.save("video", os.urandom(80 << 20))
    for _ in range(50):
        camera.save("photo", os.urandom(1 << 20))
    camera.kill()
    wiped.wipe()
    wiped.start()
    took = waited(wiped.is_ready, 60)
    return took == NEVER, f"it was ready {after(took)}, and says {wiped.ask('/readyz')}"


@case(40)
def wiped_owner_waits_for_a_payload_that_cannot_be_opened(rig: Rig) -> Seen:
    """Its one other copy is a folder now, which not even root can open as a file. In the control that copy is sound."""
    wiped, holder, small = rig.init()
    rig.disk(Disk, 16, small)
    rig.start()
    camera = rig.device("camera")
    camera.save("video", os.urandom(20 << 20))
    camera.wipe()
    if not rig.is_control:
        (file,) = holder.data.glob("payloads/*/*/*")
        file.unlink()
        file.mkdir()
    wiped.wipe()
    wiped.start()
    took = waited(wiped.is_ready, 30)
    need(took == NEVER or rig.is_control or waited(lambda: wiped.metric("lost_payloads"), 5) != NEVER, "it is counted")
    return took == NEVER, f"it was ready {after(took)}, and says {wiped.ask('/readyz')}"


@case(50)
def uploads_without_their_batch_keep_their_room(rig: Rig) -> Seen:
    """Three cameras are switched off 8 MB into a batch of 11 photos. In the control each has one photo of 11 MB."""
    nodes, tablet = start_on_small_disks(rig, 40), rig.device("tablet")

    def cut_off_a_camera(name: str) -> None:
        camera = rig.device(name, ["photo"], link=Link(16_000, 0.01, buffer=32_768))
        count, size = (1, 11_000_000) if rig.is_control else (11, 1_000_000)
        camera.fill("photo", count, size, step=count)

        def is_far_enough() -> bool:
            status = camera.status()
            return status["bytes_sent"] > 8_500_000 or "no room" in (status["problem"] or "")

        until(is_far_enough, "8 MB are sent", pause=0.02)
        camera.kill()

    for number in range(3):
        cut_off_a_camera(f"camera{number}")
    for node in nodes:
        node.stop()
        rig.instep("verify", node.data, "--repair")
        node.start()
        rig.ready()
    tablet.sync(20)
    need(not tablet.held("photo"), "no camera's batch is saved")
    took = tablet.time_to_save("photo", os.urandom(10_000_000), 30)
    return took == NEVER, f"in a cluster with no photo, one of 10 MB was saved {after(took)}"


@case(30)
def uploads_that_fit_on_one_owner_hold_up_one_that_fits_on_all(rig: Rig) -> Seen:
    """In the control they fit on none."""
    for node in rig.init():
        rig.disk(Disk, 900 if node.index == 0 and not rig.is_control else 16, node)
    rig.start()
    device = rig.device("device")
    device.save("photo", os.urandom(50_000))
    for _ in range(140):
        device.create("cad", os.urandom(5 << 20))
    longest = 0.0
    for _ in range(2):
        time.sleep(2)
        longest = max(longest, device.time_to_save("photo", os.urandom(50_000), 10))
    return longest > 10, f"a small photo was saved {after(longest)}"


@case(90)
def dials_to_silent_peers_use_up_open_files(rig: Rig) -> Seen:
    """12 of 21 nodes are paused. Each may open 256 files, the least that the manual allows. The control has 4,096."""
    files = 4096 if rig.is_control else 256
    for node in rig.init(21, ["--threads", 1]):
        node.prefix = ["prlimit", f"--nofile={files}:{files}"]
    nodes = rig.start()
    silent, live = nodes[:12], nodes[12:]
    space = next(space for n in range(1000) if set(rig.owners(space := rig.new_space(f"site{n}"))) <= set(live))
    tablet = rig.device("tablet", spaces=[space])
    for node in silent:
        node.pause()
    longest, exited, end = 0.0, 0, now() + 80
    while now() < end and longest <= 8 and not exited:
        longest = max(longest, tablet.time_to_save("photo", os.urandom(50_000), 8))
        time.sleep(1)
        exited = sum(not node.is_running() for node in live)
    return exited > 0 or longest > 8, f"{exited} sound nodes exited, and the slowest photo was saved {after(longest)}"


def _third_owner_returns_to_one_of_a_pair(rig: Rig, has_full_disk: bool) -> Seen:
    """A and B are pledged to each other. C comes back, and reaches A alone. In the control no pledge is made."""
    a, b, c = rig.init(flags=["--pledge-after", 600 if rig.is_control else 2])
    disk = rig.disk(Disk, 64, b)
    rig.start()
    tablet = rig.device("tablet")
    rig.firewall.part(c, [a, b], resets=True)

    def is_pledged(node: Node) -> bool:
        return bool(node.ok("GET", "/v1/status")["node"]["can_restart_without"] == [c.index])

    until(lambda: rig.is_control or (is_pledged(a) and is_pledged(b)), "A and B are pledged")
    if has_full_disk:
        disk.fill()
        tablet.fill("order", 50, 10_000)
        until(lambda: b.metric("storage_full"), "B's disk is full")
    else:
        rig.firewall.cut(tablet, [a, b])
    rig.firewall.join(c, [a])
    return _is_saved(tablet, 30)


@case(40)
def pledged_owner_waits_for_a_partner_with_a_full_disk(rig: Rig) -> Seen:
    return _third_owner_returns_to_one_of_a_pair(rig, has_full_disk=True)


@case(40)
def tablet_that_reaches_only_the_unpledged_owner_waits(rig: Rig) -> Seen:
    return _third_owner_returns_to_one_of_a_pair(rig, has_full_disk=False)
