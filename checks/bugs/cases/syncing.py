"""A device does not get in step, or a wait does not end, although its link and the nodes are sound."""

import json
import os
import subprocess
import threading
import time
from collections import Counter

from catalogue import Seen, case
from disks import Disk
from network import Link
from processes import Device, Json, noise
from rig import Rig
from waits import NEVER, Repeating, after, aside, need, now, shell, side_by_side, until, waited


@case(80)
def live_changes_wait_while_sync_waits_for_a_photo(rig: Rig) -> Seen:
    """On 1 Mbit/s, a photo of 9 MB is saved just after the call. The control does not call `sync`."""
    rig.start()
    writer = rig.device("writer")
    writer.save("photo", os.urandom(100))
    writer.save("order", {})
    tablet = rig.device("tablet", link=Link(1000, 0.05, buffer=32_768))
    writer.save("photo", os.urandom(500_000))
    time.sleep(0.5)
    if not rig.is_control:
        aside(tablet.syncs, 200)
    time.sleep(1)
    writer.save("photo", os.urandom(9_000_000))
    saved_at: list[float] = []
    longest, end = 0.0, now() + 150
    while now() < end and longest <= 10:
        writer.save("order", {"n": len(saved_at)})
        saved_at.append(now())
        time.sleep(0.5)
        if lacking := saved_at[tablet.held("order") - 1 :]:
            longest = max(longest, now() - lacking[0])
        elif tablet.held("photo") == 3:
            break
    return longest > 10, f"a saved order took {longest:.1f} s or more to reach the tablet"


def _behind_on_photos(rig: Rig) -> tuple[Device, Device]:
    """A writer that is to add 800 kbit/s of photos, and a tablet on 600."""
    rig.start()
    writer = rig.device("writer")
    writer.save("photo", os.urandom(20_000))
    writer.save("note", {})
    return writer, rig.device("tablet", link=Link(600, 0.1, buffer=32_768))


def _sync_once(writer: Device, tablet: Device, limit: int) -> Seen:
    owed, is_synced = writer.held("photo"), tablet.syncs(limit)
    return not is_synced, f"sync returned: {is_synced}; it was owed {owed} photos, and has {tablet.held('photo')}"


@case(115)
def sync_is_starved_by_own_writes(rig: Rig) -> Seen:
    """The tablet writes a note every 2 s. In the control it writes none."""
    writer, tablet = _behind_on_photos(rig)
    with (
        Repeating(0.2, lambda: writer.fill("photo", 1, 20_000)),
        Repeating(2, lambda: rig.is_control or tablet.create("note", {"at": time.time()})),
    ):
        time.sleep(20)
        return _sync_once(writer, tablet, 90)


@case(215)
def sync_is_starved_by_other_syncs(rig: Rig) -> Seen:
    """Every 3 s another call comes, and gives up after a second. In the control none does."""
    writer, tablet = _behind_on_photos(rig)
    with Repeating(0.2, lambda: writer.fill("photo", 1, 20_000)):
        time.sleep(61)
        with Repeating(2, lambda: rig.is_control or tablet.syncs(1)):
            return _sync_once(writer, tablet, 150)


@case(215)
def sync_is_starved_by_lulls(rig: Rig) -> Seen:
    """The photos come in a burst every 5 s. In the control they come at an even pace."""
    writer, tablet = _behind_on_photos(rig)
    burst = 1 if rig.is_control else 25
    with Repeating(0.2 * burst, lambda: writer.fill("photo", burst, 20_000)):
        time.sleep(61)
        return _sync_once(writer, tablet, 150)


def _slow_catch_up(rig: Rig, disk: Disk | None = None) -> tuple[Device, Device, Link]:
    """A tablet comes back to 3 MB of logs on 400 kbit/s. After 20 s the heads run ahead of the content."""
    rig.start()
    writer, link = rig.device("writer"), Link(buffer=32_768)
    writer.save("log", os.urandom(100))
    writer.save("order", {"n": 0})
    tablet = rig.device("tablet", ["order", "log"], link=link, disk=disk)
    tablet.stop()
    writer.fill("log", 1000, 3000)
    writer.flush()
    link.kbit = 400
    tablet.start()
    return writer, tablet, link


def _until_heads_run_ahead(writer: Device, tablet: Device) -> None:
    until(lambda: tablet.status()["digest"] == writer.status()["digest"], "the heads run ahead", 50)


@case(50)
def reselected_type_stays_pending(rig: Rig) -> Seen:
    """It was dropped while its heads were ahead of its content. The control drops it before that."""
    writer, tablet, link = _slow_catch_up(rig)
    if rig.is_control:
        time.sleep(3)
    else:
        _until_heads_run_ahead(writer, tablet)
        time.sleep(1)
        need(tablet.status()["pending"], "content is still on its way")
    tablet.select(["order"])
    link.kbit = 0
    tablet.sync(30)
    time.sleep(3)
    tablet.select(["order", "log"])
    return not tablet.syncs(15), f"{tablet.status()['pending']} of 1,001 logs are pending"


@case(55)
def type_stays_pending_after_the_disk_was_nearly_full(rig: Rig) -> Seen:
    """Another program leaves 4 MB free for 6 s of a slow catch-up. The control leaves the disk alone."""
    disk = rig.disk(Disk, 100)
    writer, tablet, link = _slow_catch_up(rig, disk)
    _until_heads_run_ahead(writer, tablet)
    if not rig.is_control:
        disk.fill(leave=4 << 20)
        time.sleep(6)
        disk.unfill()
    link.kbit = 0
    took = waited(lambda: tablet.status()["in_step"], 20)
    return took > 20, f"with room and a fast link, the tablet was in step {after(took)}"


@case(90)
def abandoned_syncs_stop_all_waits(rig: Rig) -> Seen:
    """512 `instep sync` have timed out in a space whose video fits on no node. The control has 400."""
    for node in rig.init():
        rig.disk(Disk, 48, node)
    rig.start()
    tablet = rig.device("tablet", spaces=[rig.space, videos := rig.new_space("videos")])
    tablet.at(videos).create("video", os.urandom(60 << 20))
    on_tablet = ["--device", tablet.data]

    def give_up(_: int) -> int | None:
        return rig.attempt("sync", "--timeout", 1, "--space", "videos", *on_tablet).code

    need(set(side_by_side(give_up, range(400 if rig.is_control else 512), 40)) == {6}, "each try times out")
    time.sleep(20)
    put = rig.attempt("put", "-", "--type", "order", "--wait", "--space", "yard", *on_tablet, given=b"{}")
    sync = rig.attempt("sync", "--timeout", 15, "--space", "yard", *on_tablet)
    need({put.code, sync.code} <= {0, 6}, f"they succeed or time out: {put} {sync}")
    return (put.code, sync.code) != (0, 0), f"in a sound space, put --wait exits {put.code} and sync {sync.code}"


def _member_gets_in(rig: Rig, others: list[Device]) -> Seen:
    """The others fill the nodes, which take two devices each. The control switches them off."""
    for tablet in others * rig.is_control:
        tablet.stop()
    new = rig.device("new", waits=False)
    took = waited(lambda: new.status()["in_step"], 60, 1)
    return took == NEVER, f"a new member was in step {after(took)}"


@case(65)
def revoked_devices_keep_a_member_out(rig: Rig) -> Seen:
    rig.start(flags=["--max-devices", 2])
    old = [rig.device(f"old{n}") for n in range(6)]
    rig.revoke(rig.space, *old)
    until(lambda: not any(tablet.status()["connected"] for tablet in old), "all six are told")
    return _member_gets_in(rig, old)


@case(70)
def devices_that_were_never_granted_keep_a_member_out(rig: Rig) -> Seen:
    rig.start(flags=["--max-devices", 2])
    waiting = [rig.device(f"waiting{n}", role=None) for n in range(6)]
    time.sleep(3)
    return _member_gets_in(rig, waiting)


@case(100, needs_room=True)
def sync_command_leaves_a_part_of_a_batch(rig: Rig) -> Seen:
    """`instep sync` shares a core with three busy loops, while batches of 20 come. In the control they rest for it."""
    rig.start()
    writer, guest, resting = rig.device("writer"), rig.enrol("guest"), threading.Lock()
    on_guest, core = ["--device", guest.data, "--space", rig.space], str(min(os.sched_getaffinity(0)))
    rig.instep("select", "order", "log", *on_guest)
    for _ in range(3):
        subprocess.Popen(["taskset", "-c", core, "timeout", "80", "sh", "-c", "while :; do :; done"])

    def write() -> None:
        with resting:
            writer.batch([{"type": ("order", "log")[n % 2], "bytes": noise(100)} for n in range(20)])

    offline = ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$@"', "sh", rig.program]
    with Repeating(0.01, write):
        end = now() + 75
        while now() < end:
            with resting if rig.is_control else threading.Lock():
                waited(lambda: not rig.is_control or writer.is_saved(), 30)
                shell("taskset", "-c", core, rig.program, "sync", *on_guest)
            states = Counter(row["state"] for row in json.loads(shell(*offline, "ls", "--json", *on_guest))["objects"])
            if states["pending"] or states["present"] % 20:
                return True, f"after a sync the device has {dict(states)}"
    return False, "every sync left whole batches"


def _same_edit_twice(rig: Rig, is_offline: bool) -> Seen:
    """Two threads make one edit of two steps, until they hit the same millisecond. The control's edit has one step."""
    rig.start()
    tablet, office = rig.device("tablet"), rig.device("office")
    orders = tablet.batch([{"type": "order", "patch": {}}] * 1000)
    tablet.sync()
    if is_offline:
        rig.offline(tablet)
    second_step, barrier = None if rig.is_control else noise(8), threading.Barrier(2)

    def edit(order: Json) -> Json:
        barrier.wait()
        write = {"object": order["id"], "parents": [order["change"]], "patch": {"done": True}, "bytes": second_step}
        return tablet.batch([write])[0]

    edited, close_pairs = [], 0
    for order in orders:
        edited += side_by_side(edit, [order, order], 2)
        history = tablet.ok("GET", f"{tablet.base}/objects/{order['id']}/changes")["changes"]
        times = [it["time_ms"] for it in history if it["parents"] == [order["change"]]]
        # An edit that equals another is signed a millisecond later, so one such pair may be chance.
        close_pairs += max(times) - min(times) <= 1
        if close_pairs == 200:
            break
    need(close_pairs == 200, "200 pairs of edits are within a millisecond")
    if is_offline:
        tablet.stop()
        rig.online(tablet)
        tablet.start()
    if not tablet.syncs(65) or waited(lambda: tablet.status()["in_step"], 10) == NEVER:
        return True, f"the tablet does not get in step, and has {tablet.status()['unsaved']} unsaved"
    office.sync()
    missing = sum(it["change"] not in office.get(it["id"])["heads"] for it in edited)
    return missing > 0, f"sync returned, and another device lacks {missing} of {len(edited)} edits"


@case(80, needs_room=True)
def same_edit_twice_hangs_sync(rig: Rig) -> Seen:
    return _same_edit_twice(rig, is_offline=False)


@case(80, needs_room=True)
def same_edit_twice_while_offline_hangs_sync(rig: Rig) -> Seen:
    return _same_edit_twice(rig, is_offline=True)
