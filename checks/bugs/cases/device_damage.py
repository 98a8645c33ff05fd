"""A flipped bit in a device's commit log, or a power cut, costs more than what it hits."""

import json
import os
import shutil
import time

from catalogue import Seen, case
from disks import Ext4
from network import Link
from processes import Device
from rig import Rig
from waits import need, shell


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


@case(30)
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
    tablet.start()
    tablet.create("order", {"done": True})
    tablet.kill()
    disk.cut_power()
    verified, unsaved = rig.attempt("verify", tablet.data), rig.attempt("unsaved", "-d", tablet.data)
    left = len(unsaved.out.splitlines())
    return (verified.code, left) != (0, 2), f"{left} of 2 confirmed writes are left, and `verify` gives {verified.code}"
