"""A device's disk and its host: it freezes, stops for good, or does not give room back."""

import contextlib
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from catalogue import Seen, case
from disks import Btrfs, Disk, Exfat, Ext4, FaultyDisk, Ntfs
from processes import Device, noise
from rig import Rig
from waits import NEVER, after, aside, has_answered, need, shell, timed, waited

HUNG = "delay_enter=120s"


def _payloads(rig: Rig, device: Device) -> list[int]:
    """The sizes of its payload files."""
    return [path.stat().st_size for path in device.data.glob(f"payloads/{rig.space}/*/*")]


@case(60)
def hung_fsync_freezes_a_device_with_unsaved_photos(rig: Rig) -> Seen:
    """The photos are from before a restart. The control has no restart."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    rig.offline(tablet)
    photos = [tablet.create("photo", os.urandom(200_000))["id"] for _ in range(200)]
    if not rig.is_control:
        tablet.restart()
        tablet.status()  # It listens before it has opened its folder, and the opening has fsyncs of its own.
    with tablet.faulty_fsyncs(HUNG):
        rig.online(tablet)
        aside(tablet.wake)
        time.sleep(40)
        calls = [aside(tablet.status), aside(lambda: tablet.get(photos[0]))]
        time.sleep(10)
        office.sync()
        saved, answers = office.held("photo"), sum(map(has_answered, calls))
    return (saved, answers) != (200, 2), f"{saved} of 200 photos are saved, and {answers} of 2 reads were answered"


@case(80)
def select_on_a_hung_disk_freezes_the_device(rig: Rig) -> Seen:
    """The control does not select."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet", ["order", "photo"])
    rig.offline(tablet)
    order = tablet.create("order", {"title": "axle"})["id"]
    with tablet.faulty_fsyncs(HUNG):
        aside(tablet.create, "order", {"n": 1})
        time.sleep(32)
        need(tablet.call("POST", f"{tablet.base}/objects?type=order", {"n": 2})[0] == 500, "the disk is known to hang")
        if not rig.is_control:
            aside(tablet.select, ["order"])
        time.sleep(1)
        rig.online(tablet)
        calls = [aside(tablet.status), aside(lambda: tablet.get(order))]
        took = waited(lambda: office.has(order), 40)
        time.sleep(1)
        answers = sum(map(has_answered, calls))
    return took == NEVER or answers < 2, f"an earlier write was saved {after(took)}; {answers} of 2 reads were answered"


def _photo_on_a_hung_disk(rig: Rig, first: object) -> Seen:
    """The write of `first` has hung for over 30 s. The control then writes an order, and no photo."""
    rig.start()
    tablet = rig.device("tablet")
    rig.offline(tablet)
    tablet.create("order", {"title": "axle"})
    with tablet.faulty_fsyncs(HUNG):
        aside(tablet.create, "order", {} if rig.is_control else first)
        time.sleep(40)
        content = {} if rig.is_control else os.urandom(20_000)
        write = aside(tablet.call, "POST", f"{tablet.base}/objects?type=photo", content)
        has_failed = waited(write.done, 15) != NEVER and "does not answer" in str(write.result())
    return not has_failed, f"the next write {'failed' if has_failed else 'did not fail'}"


@case(50)
def photo_waits_for_a_disk_that_is_known_to_hang(rig: Rig) -> Seen:
    """The first write to hang is a small one."""
    return _photo_on_a_hung_disk(rig, {})


@case(65)
def hung_disk_goes_unnoticed_among_photos(rig: Rig) -> Seen:
    """The first write to hang is a photo too."""
    return _photo_on_a_hung_disk(rig, os.urandom(20_000))


@case(20)
def large_edit_freezes_reads_during_its_fsync(rig: Rig) -> Seen:
    """Each fsync takes 3 s, and the reads are in another space. In the control the bytes make a new object."""
    rig.start()
    spaces = rig.spaces(2)
    tablet = rig.device("tablet", spaces=spaces)
    other = tablet.at(spaces[1])
    photo, order = tablet.save("photo", os.urandom(1 << 20))["id"], other.save("order", {"n": 1})["id"]
    tablet.sync()
    time.sleep(2)
    with tablet.faulty_fsyncs("delay_enter=3s"):
        data, longest = os.urandom(1 << 20), 0.0
        write = aside(tablet.create, "photo", data) if rig.is_control else aside(tablet.edit, photo, data)
        while not write.done():
            longest = max(longest, timed(lambda: need(other.has(order), "the order can be read")))
            time.sleep(0.05)
        write.result()
    return longest > 2, f"the longest read took {longest:.1f} s"


@case(85)
def one_refused_thread_stops_a_device_for_good(rig: Rig) -> Seen:
    """For 3 s it may start no thread. It should go on, or else end, so that it can be restarted."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    tablet.stop()
    # The limit counts all threads of a user, and does not hold for root.
    user = random.randrange(100_000, 1_000_000)
    as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    tablet.program = Path(shutil.copy(rig.program, rig.folder))
    shell("chown", "-R", user, tablet.data)
    tablet.prefix = [*as_user]
    tablet.start()
    tablet.sync()
    time.sleep(14)  # until the idle threads of its pools have ended
    if not rig.is_control:
        shell(*as_user, "prlimit", "--pid", tablet.pid, f"--nproc={len(os.listdir(f'/proc/{tablet.pid}/task'))}:")
    office.batch([{"type": "note", "patch": {"n": number}} for number in range(200)])
    time.sleep(3)
    if not tablet.is_running():
        return False, "the process has ended"
    shell(*as_user, "prlimit", "--pid", tablet.pid, "--nproc=10000:")
    took = waited(lambda: tablet.call("GET", tablet.base)[1].get("digest") == office.status()["digest"], 65)
    return took == NEVER and tablet.is_running(), f"once the limit was lifted it was in step {after(took)}"


def _narrows(tablet: Device, tries: int) -> bool:
    return waited(lambda: tablet.call("PUT", tablet.base, {"types": ["order"]})[0] == 200, 2 * tries - 1, 2) < NEVER


@case(25)
def narrowing_with_pins_fails_on_a_full_disk(rig: Rig) -> Seen:
    """1.5 of the type's 40 MB are pinned. In the control nothing is."""
    rig.start()
    disk, office = rig.disk(Ext4, 200), rig.device("office")
    logs = office.fill("log", 4000, 10_000, step=500)
    office.sync()
    tablet = rig.device("tablet", ["order"], disk=disk)
    for log in [] if rig.is_control else logs[:150]:
        tablet.ok("POST", f"{tablet.base}/objects/{log['id']}/fetch")
    tablet.select(["order", "log"])
    tablet.sync()
    time.sleep(2)
    disk.fill()
    time.sleep(2)
    if not (has_narrowed := _narrows(tablet, 3)):
        tablet.restart()
        has_narrowed = _narrows(tablet, 3)
    return not has_narrowed, f"the tablet selects {tablet.status()['types']}, and {disk.free()} bytes are free"


@case(45)
def joining_again_spends_the_reserve_for_narrowing(rig: Rig) -> Seen:
    """On a full disk, an app writes, restarts and joins its space, seven times. The control does not join again."""
    rig.start()
    disk, office = rig.disk(Ext4, 200), rig.device("office")
    office.fill("photo", 400, 100_000, step=100)
    office.sync()
    tablet = rig.device("tablet", ["order", "photo"], disk=disk)
    rig.offline(tablet)
    time.sleep(2)
    disk.fill()
    for _ in range(7):
        while waited(lambda: tablet.call("POST", f"{tablet.base}/objects?type=order", {"n": 1})[0] == 200, 2) < NEVER:
            pass
        tablet.restart()
        if not rig.is_control:
            tablet.call("PUT", tablet.base, {"types": ["order", "photo"]})
    return not _narrows(tablet, 4), f"the tablet selects {tablet.status()['types']}, and {disk.free()} bytes are free"


@case(20)
def killed_batch_leaves_its_payloads(rig: Rig) -> Seen:
    """In the control the kill comes after the answer."""
    rig.start()
    tablet = rig.device("tablet", ["photo"])

    def files() -> int:
        return len(list(tablet.data.glob(f"payloads/{rig.space}/*/*")))

    for _ in range(4):
        before, batch = files(), aside(tablet.fill, "photo", 120, 80_000)
        while not batch.done() and (rig.is_control or files() < before + 60):
            time.sleep(0.001)
        tablet.kill()
        batch.exception()
        tablet.start()
    tablet.sync()
    tablet.stop()
    rig.instep("verify", "--repair", tablet.data)
    tablet.start()
    time.sleep(10)
    tablet.sync()
    return files() > tablet.held("photo"), f"it has {tablet.held('photo')} photos and {files()} payload files"


@case(35)
def leaving_does_not_free_the_index(rig: Rig) -> Seen:
    """`instep leave` is given to a stopped device with 100,000 stubs. In the control it is running."""
    rig.start()
    office = rig.device("office", ["log"])
    for _ in range(10):
        office.batch([{"type": "log", "patch": {"a": 1}}] * 10_000)
    office.sync()
    office.stop()
    tablet = rig.device("tablet", ["order"])
    time.sleep(4)

    def size() -> int:
        return sum(it.stat().st_size for table in ("stubs", "roots") for it in tablet.data.glob(f"store/*/{table}-*"))

    before = size()
    need(before > 3e6, "the index is on the disk")
    if not rig.is_control:
        tablet.stop()
    rig.instep("leave", "--space", "yard", "--device", tablet.data)
    for _ in range(2):
        if not tablet.is_running():
            tablet.start()
        time.sleep(10)
        tablet.stop()
    return size() > before / 2, f"the index took {before} bytes before, and takes {size()} after two more runs"


@case(10)
def narrowing_keeps_saved_payloads_beside_an_unsaved_one(rig: Rig) -> Seen:
    """In the control the unsaved edit is small."""
    rig.start()
    office = rig.device("office")
    drawing = office.create("cad", os.urandom(1 << 20))["id"]
    for _ in range(39):
        office.edit(drawing, os.urandom(1 << 20))
    office.sync()
    tablet = rig.device("tablet", ["order", "cad"])
    rig.offline(tablet)
    tablet.edit(drawing, os.urandom(2000 if rig.is_control else 20_000))
    tablet.select(["order"])
    time.sleep(5)
    kept = sum(_payloads(rig, tablet)) >> 20
    return kept > 1, f"{kept} of 40 MiB of saved payloads are still on the disk"


@case(50)
def moved_folder_offers_no_large_payload(rig: Rig) -> Seen:
    """The folder of a running device is moved while a photo is unsaved. The control leaves it."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    rig.offline(tablet)
    tablet.create("order", {"title": "axle"})
    photo = tablet.create("photo", os.urandom(100_000))["id"]
    tablet.edit(photo, {"caption": "crack"})
    if not rig.is_control:
        tablet.data.rename(rig.folder / "moved")
    rig.online(tablet)
    tablet.call("POST", "/v1/wake")
    took = waited(lambda: office.get(photo).get("value") == {"caption": "crack"}, 45)
    return took == NEVER, f"the photo and its caption were saved {after(took)}"


@case(80)
def on_exfat_sound_files_are_called_removed(rig: Rig) -> Seen:
    """Their inode numbers change once the kernel has forgotten them. The control does not make it forget."""
    rig.start()
    card, office, tablet = rig.disk(Exfat, 1024), rig.device("office"), rig.enrol("tablet")
    # `device init` cannot set permissions on this exFAT.
    (card.path / "tablet").mkdir()
    for file in tablet.data.iterdir():
        shutil.copyfile(file, card.path / "tablet" / file.name)
    tablet.data = card.path / "tablet"
    tablet.start()
    tablet.select("all")
    objects = [it["id"] for it in office.batch([{"type": f"type{n}", "patch": {"n": n}} for n in range(200)])]
    office.sync()
    tablet.sync()
    need(all(map(tablet.has, objects)), "all objects can be read at first")
    if not rig.is_control:
        card.forget_inodes()
    time.sleep(2)
    office.batch([{"object": it, "patch": {"done": True}} for it in objects])
    office.sync()
    is_synced, (status, _) = tablet.syncs(65), tablet.call("POST", f"{tablet.base}/objects?type=type0", {})
    readable = sum(map(tablet.has, objects))
    seen = f"sync returned: {is_synced}; a write gives {status}; {readable} of 200 objects can be read"
    return (is_synced, status, readable) != (True, 200, 200), seen


@case(20)
def export_to_ntfs_leaves_a_hidden_folder(rig: Rig) -> Seen:
    """The control exports to a tmpfs."""
    rig.start()
    stick, tablet = rig.disk(Disk if rig.is_control else Ntfs, 64), rig.device("tablet")
    tablet.fill("photo", 700, 10)
    rig.instep("export", stick.path / "copy", "-d", tablet.data)
    left = [path.name for path in stick.path.rglob(".instep-*")]
    return bool(left), f"it has left {left}"


@case(15)
def bad_sector_in_the_address_fails_every_command(rig: Rig) -> Seen:
    rig.start()
    disk = rig.disk(FaultyDisk, 64)
    tablet = rig.device("tablet", disk=disk)
    tablet.stop()
    if not rig.is_control:
        disk.spoil(tablet.data / "api" / "address", 0)
    ran = rig.attempt("status", "-d", tablet.data)
    return ran.code != 0, f"`status` exits with {ran.code}: {ran.error}"


@case(15)
def select_takes_effect_although_it_has_failed(rig: Rig) -> Seen:
    """In the control the disk works."""
    rig.start()
    tablet = rig.device("tablet", ["order", "photo"])
    with tablet.faulty_fsyncs("delay_enter=1ms" if rig.is_control else "error=EIO"):
        status, reply = tablet.call("PUT", tablet.base, {"types": ["order"]})
        types = tablet.status()["types"]
    is_false = status != 200 and reply["error"] != "unconfirmed" and types == ["order"]
    return is_false, f"the answer was {status} {reply.get('error')}, and it selects {types}"


def _takes_batch(device: Device, kind: str, count: int, size: int) -> bool:
    """Whether there is room for it."""
    writes = [{"type": kind, "bytes": noise(size)} for _ in range(count)]
    status, reply = device.call("POST", f"{device.base}/batch", {"writes": writes})
    need(status < 300 or "storage_full" in str(reply), f"a batch fails only for room: {status} {str(reply)[:200]}")
    return status < 300


def _first_to_show(rig: Rig, story: Callable[[Rig, str], Seen]) -> Seen:
    """For a race that only some tablets lose."""
    rig.start()
    for number in range(1, 9):
        has_shown, seen = story(rig, f"tablet{number}")
        if has_shown:
            break
    return has_shown, f"tablet {number}: {seen}"


def _commands_at_a_quota(rig: Rig, name: str) -> Seen:
    """An offline tablet writes until its btrfs quota is used up, and is stopped. The control stops well before."""
    disk = rig.disk(Btrfs, 1500)
    disk.folder_with_quota(name, 40)
    tablet = rig.device(name, ["order", "photo"], [rig.new_space(name)], disk=disk)
    tablet.fill("photo", 1000, 5000, 50)
    tablet.sync()
    rig.offline(tablet)
    if rig.is_control:
        tablet.fill("order", 500, 3000, 100)
    else:
        for count in [100] * 3 + [10] * 3 + [1] * 3:
            while _takes_batch(tablet, "order", count, 3000):
                pass
            time.sleep(0.5)
    tablet.stop()
    shell("btrfs", "filesystem", "sync", disk.path)
    time.sleep(2)
    # None of these needs a node, and narrowing is how a user makes room.
    runs = [rig.attempt(*words, "-d", tablet.data, limit=30) for words in (["status"], ["select", "order"], ["status"])]
    errors = [ran.error for ran in runs if ran.code != 0]
    need(all("quota" in error.lower() or "is full" in error for error in errors), f"only room is lacking: {errors}")
    return bool(errors), f"status, select and status exit with {[ran.code for ran in runs]}: {errors[:1]}"


@case(60, needs_room=True)
def commands_fail_on_a_device_at_its_quota(rig: Rig) -> Seen:
    return _first_to_show(rig, _commands_at_a_quota)


def _room_after_saving(rig: Rig, name: str) -> Seen:
    """An offline tablet fills its disk with small writes, which are then saved. The control stops at a third."""
    disk = rig.disk(Disk, 60)
    tablet = rig.device(name, spaces=[rig.new_space(name)], disk=disk)
    rig.offline(tablet)
    while not (rig.is_control and disk.free() < 40 << 20) and _takes_batch(tablet, "order", 500, 100):
        pass

    def records_mib() -> int:
        size = 0
        for file in tablet.data.glob("store/*outbox/*"):
            with contextlib.suppress(FileNotFoundError):
                size += file.stat().st_size
        return size >> 20

    before = records_mib()
    need(before > 5, "the outbox is in the files that are watched")
    rig.online(tablet)
    tablet.wake()
    tablet.flush()
    took = waited(lambda: records_mib() <= before // 2, 30, 0.5)
    seen = f"of {before} MiB of records, {records_mib()} are left, and {disk.free() >> 20} are free"
    tablet.kill()
    return took == NEVER, seen


@case(90, needs_room=True)
def saved_outbox_keeps_its_room(rig: Rig) -> Seen:
    return _first_to_show(rig, _room_after_saving)


@case(40)
def a_device_that_is_restarted_while_its_fsyncs_hang_offers_nothing(rig: Rig) -> Seen:
    """It has an order and 20 photos to save, and is killed. In the control each fsync takes 1 ms."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    rig.offline(tablet)
    written = [
        tablet.create("order", {"title": "axle"}),
        *(tablet.create("photo", os.urandom(50_000)) for _ in range(20)),
    ]
    tablet.kill()
    rig.online(tablet)
    calls, delay = "fsync,fdatasync,syncfs", "1ms" if rig.is_control else "120s"
    tablet.prefix = [*tablet.prefix, "strace", "-Dfqq", "-o/dev/null", f"-etrace={calls}"]
    tablet.prefix += [f"-einject={calls}:delay_enter={delay}"]
    tablet.spawn("device", "run", tablet.data, "--http", f"127.0.0.1:{tablet.http_port}")
    try:
        took = waited(lambda: all(office.has(it["id"]) for it in written), 30)
        if took == NEVER:
            return True, "its writes were not saved in 30 s"
        write = aside(tablet.create, "order", {})
        value = tablet.get(written[0]["id"])["value"]
        is_early = not rig.is_control and waited(lambda: has_answered(write), 2) != NEVER
    finally:
        tracer = re.findall(r"TracerPid:\s*(\d+)", Path(f"/proc/{tablet.pid}/status").read_text())[0]
        need(tracer != "0", "strace has attached")
        os.kill(int(tracer), signal.SIGKILL)
    is_confirmed = waited(lambda: has_answered(write), 20) != NEVER
    seen = f"its writes were saved {after(took)}, and it reads {value}"
    seen += f"; a new one is confirmed while the disk hangs: {is_early}, and afterwards: {is_confirmed}"
    return value != {"title": "axle"} or is_early or not is_confirmed, seen
