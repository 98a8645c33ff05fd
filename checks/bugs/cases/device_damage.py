"""A flipped bit in a device's commit log, or a power cut, costs more than what it hits."""

import itertools
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from catalogue import Seen, case
from disks import Ext4
from network import Link
from processes import Device, Process, Trickle
from rig import Rig
from waits import NO_ANSWER, SetUpFailed, aside, need, shell, until


def _flip_last(device: Device, text: bytes) -> None:
    """Damages the last commit that has this text, in the log and in its spare."""
    files = [it for it in device.data.glob("store/index-*/*commits/*") if text in it.read_bytes()]
    need(files, "the commit log has the text")
    for file in files:
        data = bytearray(file.read_bytes())
        data[data.rindex(text)] ^= 1
        file.write_bytes(data)


def _saved_note_stays_queued(rig: Rig, tablet: Device, text: str) -> bool:
    """It does if the command ends before the feed has brought it back."""
    rig.instep("sync", "--device", tablet.data)
    rig.instep("put", "-", "--type", "note", "--wait", "--device", tablet.data, given=json.dumps({"text": text}))
    # No command lists a saved change that is still queued, but the commit that takes it out has its text again.
    return sum(it.read_bytes().count(text.encode()) for it in tablet.data.glob("store/index-*/commits/*")) == 1


@case(10)
def retry_saves_a_part_of_a_damaged_batch(rig: Rig) -> Seen:
    """The control does not retry."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet", ["order"])
    rig.offline(tablet)
    tablet.batch([{"type": "order", "patch": {"title": f"ORDER-{n}."}} for n in range(1000)])
    tablet.stop()
    _flip_last(tablet, b"ORDER-500.")
    rig.online(tablet)
    tablet.start()
    tablet.sync()
    need(0 < tablet.status()["refused"] < 1000, "the rest of the batch is refused")
    if not rig.is_control:
        tablet.call("POST", f"{tablet.base}/refused/retry")
    tablet.sync()
    office.sync()
    return 0 < office.held("order") < 1000, f"another device has {office.held('order')} of the batch's 1000 orders"


@case(30, needs_room=True)
def damage_to_an_old_commit_drops_new_writes_as_saved(rig: Rig) -> Seen:
    """The commit took a saved batch out of the outbox, and new writes have its numbers. The control flips no bit."""
    nodes = rig.start()
    link = Link()
    office, tablet = rig.device("office"), rig.device("tablet", ["order", "note"], link=link)
    orders = [it["id"] for it in office.batch([{"type": "order", "patch": {"state": "open"}}] * 2)]
    office.flush()
    tablet.batch([{"type": "note", "patch": {"text": f"OLD-{n}"}} for n in range(3)])
    tablet.sync()
    tablet.stop()
    on_tablet = ("--device", tablet.data)
    need(any(_saved_note_stays_queued(rig, tablet, f"NEW-{n}.") for n in range(20)), "a saved note is in the outbox")
    for node in nodes:
        node.kill()
    photo, sign_off = rig.folder / "axle.jpg", rig.folder / "done.json"
    photo.write_bytes(os.urandom(3 << 20))
    sign_off.write_text('{"state": "signed off"}')
    written = [
        json.loads(rig.instep("put", file, "--object", order, "--json", *on_tablet))
        for file, order in zip((photo, sign_off), orders, strict=True)
    ]
    if not rig.is_control:
        _flip_last(tablet, b"OLD-0")
    tablet.start()
    time.sleep(2)
    tablet.select(["note"])
    need(tablet.status()["unsaved"] + tablet.status()["refused"] >= 2, "both writes have outlived the damage")
    tablet.stop()
    for node in nodes:
        node.start()
    rig.ready()
    link.kbit = 8000
    tablet.start()
    tablet.sync(60)
    tablet.select(["order", "note"])
    time.sleep(10)
    tablet.sync(60)
    office.sync(30)
    saved, refused = sum(it["change"] in office.get(it["id"])["heads"] for it in written), tablet.status()["refused"]
    return saved + refused < 2, f"of the photo and the sign-off, {saved} are saved and {refused} refused"


@case(15)
def power_cut_empties_a_folder_that_was_just_restored(rig: Rig) -> Seen:
    """Nodes share the code that this guards. In the control, `sync` follows the restore."""
    rig.start()
    disk, backup = rig.disk(Ext4, 128), rig.folder / "tablet.tar"
    tablet = rig.device("tablet", disk=disk)
    rig.offline(tablet)
    tablet.create("photo", os.urandom(100_000))
    tablet.stop()
    shell("tar", "-C", disk.path, "-cf", backup, tablet.name)
    shutil.rmtree(tablet.data)
    shell("tar", "-C", disk.path, "-xf", backup)
    if rig.is_control:
        shell("sync", "-f", disk.path)
    return _write_and_cut_power(rig, tablet, disk)


@case(15)
def power_cut_empties_a_payload_that_was_put_back_after_a_kill(rig: Rig) -> Seen:
    """In the control, `sync` follows the restore."""
    rig.start()
    disk = rig.disk(Ext4, 128)
    tablet = rig.device("tablet", disk=disk)
    rig.offline(tablet)
    tablet.create("photo", os.urandom(100_000))
    tablet.kill()
    (photo,) = tablet.data.glob("payloads/*/*/*-100000")
    data = photo.read_bytes()
    photo.unlink()
    photo.write_bytes(data)
    if rig.is_control:
        shell("sync", "-f", disk.path)
    return _write_and_cut_power(rig, tablet, disk)


def _write_and_cut_power(rig: Rig, tablet: Device, disk: Ext4) -> Seen:
    tablet.start()
    tablet.create("order", {"done": True})
    tablet.kill()
    disk.cut_power()
    verified, unsaved = rig.attempt("verify", tablet.data), rig.attempt("unsaved", "-d", tablet.data)
    left = len(unsaved.out.splitlines())
    return (verified.code, left) != (0, 2), f"{left} of 2 confirmed writes are left, and `verify` gives {verified.code}"


@case(40)
def repair_harms_a_running_device(rig: Rig) -> Seen:
    """A device starts and stores photos while repairs are tried, slowed at each lock. The control tries none."""
    rig.start()
    tablet = rig.device("tablet")
    rig.offline(tablet)
    slowly = ["strace", "-fqq", "-o/dev/null", "-etrace=flock", "-einject=flock:delay_exit=700ms"]
    photos: dict[str, bytes] = {}
    failures: list[str] = []

    def store_photos() -> None:
        for photo in map(os.urandom, [2 << 20] * 4):
            status, made = tablet.call("POST", f"{tablet.base}/objects?type=photo", Trickle(photo))
            if status == 200:
                photos[f"{tablet.base}/objects/{made['id']}/changes/{made['change']}"] = photo
            else:
                failures.append(f"a write gives {made}")

    def opens() -> bool:
        # It listens before it finds the folder in use.
        try:
            tablet.start()
            return bool(tablet.status())
        except (SetUpFailed, *NO_ANSWER):
            tablet.kill()
            return False

    def is_locked() -> bool:
        return f":{(tablet.data / '.lock').stat().st_ino} " in Path("/proc/locks").read_text()

    for has_lock_file in (True, False):
        tablet.stop()
        early = Process(rig.program, rig.folder / "repair")
        early.prefix = list(slowly)
        if not rig.is_control:
            early.spawn("verify", "--repair", tablet.data)
            until(is_locked, "the repair has the folder")
        until(opens, "the device opens after the repair")
        store_photos()
        storing = aside(store_photos)
        if not has_lock_file and not rig.is_control:
            storing.result()
            (tablet.data / ".lock").unlink()
        while not rig.is_control:
            if "in use" not in (late := rig.attempt("verify", "--repair", tablet.data)).error:
                failures.append(f"a repair beside the device gives {late}")
            if storing.done():
                break
        storing.result()
    tablet.restart()
    lost = sum(tablet.call("GET", path)[1] != photo for path, photo in photos.items())
    tablet.stop()
    verified = rig.attempt("verify", tablet.data).code
    return bool(failures or lost or verified), f"{lost} photos are lost, `verify` gives {verified}; {failures[:2]}"


def _flip_the_middle(file: Path) -> None:
    with file.open("r+b") as opened:
        byte = os.pread(opened.fileno(), 1, file.stat().st_size // 2)
        os.pwrite(opened.fileno(), bytes([byte[0] ^ 1]), file.stat().st_size // 2)


@case(60)
def export_from_a_damaged_index_leaves_records_out(rig: Rig) -> Seen:
    """A bit of each file of the index is flipped in turn, before an export or during it. The control flips none."""
    nodes, count = rig.start(), 60_000
    tablet, sound = rig.device("tablet"), rig.folder / "sound"
    records = sorted(json.dumps({"n": number, "text": "x" * 100}) for number in range(count))
    of_orders = ["--type", "order", "--device", tablet.data]
    rig.instep("import", "--records", "-", "--wait", *of_orders, given="\n".join(records))
    tablet.stop()
    for node in nodes:
        node.stop()
    shutil.copytree(tablet.data, sound)
    files = [it.relative_to(sound) for it in sound.glob("store/index-*/*") if it.is_file() and it.stat().st_size > 1e5]
    wrong, failed = [], 0
    for file, is_meanwhile in itertools.product(files, [False, True]):
        shutil.rmtree(tablet.data)
        shutil.copytree(sound, tablet.data)
        if not is_meanwhile and not rig.is_control:
            _flip_the_middle(tablet.data / file)
        line = [str(word) for word in (rig.program, "export", "--records", "-", *of_orders)]
        with subprocess.Popen(line, stdout=subprocess.PIPE, text=True) as export:
            assert export.stdout
            # The export then waits for its reader.
            text = export.stdout.readline()
            if is_meanwhile and not rig.is_control and (tablet.data / file).exists():
                _flip_the_middle(tablet.data / file)
                # Another reader meets the damage, so the device drops those entries, and the export meets no error.
                rig.attempt("ls", *of_orders)
                time.sleep(1)
            exported = (text + export.stdout.read()).splitlines()
        failed += export.returncode != 0
        if export.returncode == 0 and sorted(exported) != records:
            wrong.append(f"{len(exported)} records with {file.name} damaged")
    need(failed or wrong or rig.is_control, "some damage reaches an export")
    return bool(wrong), f"of {2 * len(files)} exports of {count} records {failed} fail, and these do not: {wrong}"
