"""Data that is within the stated limits locks devices out, or takes all their memory."""

import random
import time
from collections import Counter
from collections.abc import Sequence

from catalogue import Seen, case
from network import Link
from processes import Device, Json, Process
from rig import Rig
from waits import NEVER, NO_ANSWER, Repeating, after, need, now, side_by_side, until, waited


def _digest_agrees(rig: Rig, tablet: Device, limit: int) -> Seen:
    took = waited(lambda: tablet.status()["digest"] == rig.nodes[0].digest(rig.space), limit, 0.5)
    return took == NEVER, f"the digests agreed {after(took)}; {tablet.status()['bytes_received']} bytes came"


@case(20)
def last_type_within_the_limit_is_refused(rig: Rig) -> Seen:
    """The control writes 4,095 types, for 4,096."""
    rig.start()
    types = [f"t{number}" for number in range(4095 if rig.is_control else 4096)]
    device = rig.device("writer", types)
    for part in (types[:4000], types[4000:-1], types[-1:]):
        device.batch([{"type": name, "patch": {}} for name in part])
        device.sync(200)
    refused = device.status()["refused"]
    return refused > 0, f"{refused} of {len(types)} types were refused"


def _add_types_together(rig: Rig, is_one_away: bool = True) -> tuple[list[Device], Device]:
    """One writer at each owner that is up adds 3,000 types. Gives the writers, and a tablet that has synced since.

    In the control they take turns."""
    nodes, link = rig.init(), Link(rtt=0.2, buffer=1 << 20)
    for node in nodes:
        link.carry(node, nodes)
    rig.start()
    writers = [rig.device_at([node], f"writer{node.index}") for node in nodes]
    tablet = rig.device("tablet", ["order"])
    for writer in writers:
        writer.save("order", {})

    def write(writer: Device) -> None:
        writer.batch([{"type": f"{writer.name}-{number}", "patch": {}} for number in range(3000)])
        waited(writer.is_saved, 60, 0.5)

    if is_one_away:
        writers.pop().kill()
        nodes[2].kill()
        time.sleep(2)
        # Each owner must admit its batch before it hears of the other's.
        link.shape(0, rtt=1)
    side_by_side(write, writers, 1 if rig.is_control else 3)
    link.shape(0, rtt=0.2)
    if is_one_away:
        nodes[2].start()
        rig.ready()
    tablet.sync()
    return writers, tablet


@case(70)
def writers_pass_the_limit_on_types_together(rig: Rig) -> Seen:
    types = len(_add_types_together(rig, is_one_away=False)[1].status()["by_type"])
    return types > 4096, f"the space has {types} types"


@case(100)
def space_past_the_limit_on_types_fails_or_keeps_growing(rig: Rig) -> Seen:
    """Two owners admit types side by side. All that they save must work, and then each must refuse further types."""
    writers, _ = _add_types_together(rig)
    saved = {f"{it.name}-{number}" for it in writers if not it.status()["refused"] for number in range(3000)}
    need(rig.is_control or len(saved) > 4096, "the writers pass the limit together")
    faults = []
    for writer in writers:
        refused = writer.status()["refused"]
        writer.batch([{"type": f"late-{writer.name}-{number}", "patch": {}} for number in range(2000)])
        writer.flush()
        writer.save(min(saved), {})
        if writer.status()["refused"] != refused + 2000:
            faults.append(f"{writer.name} was not refused further types")
        writer.kill()
    refilled = rig.nodes[0]
    refilled.wipe()
    refilled.start()
    rig.ready()
    rig.nodes[1].kill()
    newcomer = rig.device("newcomer", waits=False)
    if not newcomer.syncs(60):
        return True, f"a new device does not sync with {len(saved)} types: {newcomer.status()['problem']}"
    status = newcomer.status()
    held = {name for name, counts in status["by_type"].items() if counts["present"]} - {"order"}
    if held != saved or status["digest"] != refilled.digest(rig.space):
        faults.append(f"a new device holds {len(held)} types, or has another digest than a refilled owner")
    return bool(faults), f"{len(saved)} types were saved; {faults or 'all works, and no more are taken'}"


@case(70)
def too_many_types_lock_every_device_out(rig: Rig) -> Seen:
    writers, tablet = _add_types_together(rig)
    for writer in writers:
        writer.kill()
    types = len(tablet.status()["by_type"])
    for node in rig.nodes:
        node.restart()
        rig.ready()
    tablet.restart()
    is_synced = tablet.syncs(40)
    return not is_synced, f"the space has {types} types; a returning tablet syncs: {is_synced}"


@case(70)
def one_change_among_many_types_takes_minutes(rig: Rig) -> Seen:
    """A tablet that keeps only heads misses one edit, and returns on 64 kbit/s. The control has 12 types, for 4,000."""
    rig.start()
    writer, link = rig.device("writer"), Link(buffer=32_768)
    made = writer.batch([{"type": f"type{n % 12 if rig.is_control else n:04}", "patch": {}} for n in range(4000)])
    writer.flush()
    tablet = rig.device("tablet", [], link=link)
    tablet.stop()
    writer.edit(made[-1]["id"], {"done": True})
    writer.flush()
    link.kbit = 64
    tablet.start()
    return _digest_agrees(rig, tablet, 60)


@case(300, is_by_name=True, is_on_disk=True)
def device_with_4096_spaces_never_gets_in_step(rig: Rig) -> Seen:
    """Each space gets one object while the device is off. The control has 1,000 spaces."""
    rig.start()
    office, tablet = rig.enrol("office"), rig.enrol("tablet")
    office.start()
    tablet.start()

    def make(number: int) -> str:
        space = rig.new_space(f"space{number}")
        rig.grant(space, office, tablet)
        return space

    spaces = side_by_side(make, range(1000 if rig.is_control else 4096), 6)
    # A few hundred at a time, so that the set-up does not meet the bug.
    groups = [spaces[start : start + 256] for start in range(0, len(spaces), 256)]
    for group in groups:
        for space in group:
            tablet.at(space).select(["order"])
        for space in group[::64] + group[-1:]:
            tablet.at(space).sync(60)
    tablet.stop()
    for group in groups:
        handles = [office.at(space) for space in group]
        for handle in handles:
            handle.select(["order"])
        for handle in handles:
            handle.save("order", {"n": 1})
        for handle in handles:
            handle.ok("DELETE", handle.base)
    office.kill()
    tablet.start()

    def is_in_step(space: str) -> bool:
        status = tablet.at(space).status()
        return bool(status["in_step"] and status["digest"] == rig.nodes[0].digest(space))

    # Only a few statuses are read, since reading them is work for the device too.
    began, good_samples = now(), 0
    while good_samples < 3 and now() < began + 70:
        time.sleep(5)
        good_samples = good_samples + 1 if all(map(is_in_step, random.sample(spaces, 20))) else 0
    took = now() - began - 10 if good_samples == 3 else NEVER
    return took > 60, f"it was in step {after(took)}"


class Branches:
    """One object with several branches, each of which is appended to by naming its head."""

    def __init__(self, writer: Device, count: int) -> None:
        made = writer.save("log", {})
        self._writer, self._id, self._heads = writer, made["id"], [made["change"]] * count
        self.append()
        writer.flush()

    def append(self) -> None:
        writes = [{"object": self._id, "parents": [head], "patch": {"n": n}} for n, head in enumerate(self._heads)]
        self._heads = [written["change"] for written in self._writer.batch(writes)]


@case(75)
def stub_with_nine_heads_costs_its_whole_history(rig: Rig) -> Seen:
    """A tablet that skips the object misses 27,000 appends, and returns on 64 kbit/s. The control has eight heads."""
    rig.start()
    writer, link, heads = rig.device("writer"), Link(buffer=32_768), 8 if rig.is_control else 9
    branches, tablet = Branches(writer, heads), rig.device("tablet", [], link=link)
    tablet.stop()
    for _ in range(27_000 // heads):
        branches.append()
    writer.sync()
    link.kbit = 64
    tablet.start()
    return _digest_agrees(rig, tablet, 60)


@case(240, is_by_name=True)
def long_difference_never_arrives(rig: Rig) -> Seen:
    """A tablet that skips an object with 100 heads misses 540,000 appends to it. The control has 500,000."""
    nodes, writer = rig.start(), rig.device("writer")
    branches = Branches(writer, 100)
    # In a cluster that is in use, each owner serves some device of the space.
    for node in nodes:
        rig.device_at([node], f"other{node.index}", [])
    tablet = rig.device("tablet", [])
    tablet.stop()
    for turn in range(5000 if rig.is_control else 5400):
        branches.append()
        if turn % 100 == 0:
            writer.flush()
    writer.sync(300)
    tablet.start()
    return _digest_agrees(rig, tablet, 120)


def _concurrent_edits(made: Json, numbers: range) -> list[Json]:
    return [{"object": made["id"], "parents": [made["change"]], "patch": {"a": number + 1}} for number in numbers]


@case(100)
def pull_that_names_many_heads_is_never_answered(rig: Rig) -> Seen:
    """150 pinned objects have 900 heads each, which makes a pull longer than a frame. The control has 800."""
    rig.start()
    writer = rig.device("writer")
    checklists = writer.batch([{"type": "checklist", "patch": {"n": n}} for n in range(150)])
    for first in range(0, 150, 10):
        heads = range(800 if rig.is_control else 900)
        writer.batch([edit for made in checklists[first : first + 10] for edit in _concurrent_edits(made, heads)])
        writer.flush()
    tablet = rig.device("tablet", [])
    for made in checklists:
        tablet.pin(made["id"])
    tablet.sync()
    tablet.stop()
    writer.batch([{"object": made["id"], "patch": {"closed": True}} for made in checklists])
    writer.flush()
    tablet.start()
    return not tablet.syncs(70), f"{tablet.status()['pending']} of 150 objects are pending"


def _save_more_heads_than_a_frame_takes(rig: Rig) -> None:
    """Gives an object 540,000 heads. The control has 500,000."""
    nodes, writer = rig.start(), rig.device("writer", ["log"])
    made = writer.save("log", {"a": 0})
    for node in nodes:
        node.pause()
    for start in range(0, 500_000 if rig.is_control else 540_000, 1000):
        writer.batch(_concurrent_edits(made, range(start, start + 1000)))
    writer.select([])
    for node in nodes:
        node.resume()
    writer.sync(300)


@case(240, is_by_name=True)
def heads_past_the_limit_keep_new_devices_out(rig: Rig) -> Seen:
    _save_more_heads_than_a_frame_takes(rig)
    tablet = rig.device("tablet", ["order"], waits=False)
    return not tablet.syncs(40), f"a new tablet says: {tablet.status()['problem']}"


@case(300, is_by_name=True)
def heads_past_the_limit_keep_a_wiped_owner_from_refilling(rig: Rig) -> Seen:
    _save_more_heads_than_a_frame_takes(rig)
    wiped, other, _ = rig.nodes
    wiped.wipe()
    wiped.start()
    took = waited(lambda: wiped.is_ready() and wiped.digest(rig.space) == other.digest(rig.space), 120, 0.5)
    return took == NEVER, f"it was ready {after(took)}"


class Peaks:
    """The most memory that each process has had. One that passes `most_mb` is killed, to spare the machine."""

    def __init__(self, processes: Sequence[Process], most_mb: int) -> None:
        self.mb: Counter[str] = Counter()
        self._processes, self._most_mb = processes, most_mb

    def look(self) -> None:
        for process in self._processes:
            self.mb[process.name] = max(self.mb[process.name], process.memory_mb())
            if self.is_past():
                process.kill()

    def is_past(self) -> bool:
        return any(mb > self._most_mb for mb in self.mb.values())


@case(70)
def edits_to_an_object_with_many_heads_take_gigabytes(rig: Rig) -> Seen:
    """10,000 small edits follow 30,000 concurrent ones. In the control those 30,000 follow each other."""
    nodes = rig.start()
    writer, tablet, filler = rig.device("writer", ["log"]), rig.device("tablet", ["log"]), rig.device("filler", ["f"])
    made = writer.save("log", {"a": 0})
    for start in range(0, 30_000, 100):
        edits = _concurrent_edits(made, range(start, start + 100))
        writer.batch([{"object": made["id"], "patch": edit["patch"]} for edit in edits] if rig.is_control else edits)
        writer.sync()
    # Other writes, until the indexes have flushed.
    for _ in range(40):
        filler.batch([{"type": "f", "patch": {}}] * 10_000)
        filler.sync()
        if all(any(node.data.glob("store/index-*/stubs-*")) for node in nodes):
            break
    filler.kill()
    writer.sync()
    tablet.sync()
    time.sleep(2)
    peaks = Peaks([*nodes, writer, tablet], 2000)
    with Repeating(0.1, peaks.look):
        try:
            writer.batch([{"object": made["id"], "patch": {"n": number}} for number in range(10_000)])
        except NO_ANSWER:
            need(peaks.is_past(), "the writer answers")
        waited(peaks.is_past, 45)
    return peaks.is_past(), f"the peaks, in MB: {dict(peaks.mb)}"


@case(15)
def two_small_patches_take_a_reader_gigabytes(rig: Rig) -> Seen:
    """Each has 25,000 fields under one long name. In the control they are not concurrent."""
    rig.start()
    writer, reader = rig.device("writer"), rig.device("reader", role="reader")
    made = writer.save("form", {})
    for side in (1, 2):
        patch = {"k" * 65_536: {str(number): side for number in range(25_000)}}
        writer.edit(made["id"], patch, "" if rig.is_control else f"parents={made['change']}")
    peaks, path = Peaks([reader], 1000), f"/objects/{made['id']}"

    def read(path: str) -> None:
        writer.flush()
        reader.sync()
        reader.call("GET", reader.base + path)
        time.sleep(0.3)

    with Repeating(0.05, peaks.look):
        try:
            read(path)
            writer.ok("DELETE", writer.base + path)
            read(path)
            read("/conflicts")
        except NO_ANSWER:
            need(peaks.is_past(), "the reader answers")
    return peaks.is_past(), f"the reader had up to {peaks.mb['reader']} MB"


def _write_over_a_gibibyte(rig: Rig, device: Device, place: Json) -> int:
    """Gives the number of writes. The control stays under a gibibyte."""
    batches = 60 if rig.is_control else 68
    for _ in range(batches):
        device.batch([place | {"patch": {"a": "x" * 16_000}}] * 1000)
    return batches * 1000


@case(120, needs_room=True)
def over_a_gibibyte_of_refused_writes_cannot_be_retried(rig: Rig) -> Seen:
    """A device writes before it is granted."""
    rig.start()
    device = rig.device("office", ["log"], role=None)
    count = _write_over_a_gibibyte(rig, device, {"type": "log"})
    until(lambda: device.status()["refused"] == count, "all are refused", 300)
    rig.grant(rig.space, device)
    for _ in range(2):
        device.sync(60)
        status, reply = device.call("POST", f"{device.base}/refused/retry")
        if status == 200:
            return False, "the retry succeeded"
        device.restart()
    return True, f"the retry gives {status} {reply}, also after a restart"


@case(120, needs_room=True)
def refusal_with_over_a_gibibyte_of_followers_loops(rig: Rig) -> Seen:
    """A device is revoked while it is off, and edits one object before it reaches a node."""
    rig.start()
    device = rig.device("office", ["log"])
    log = device.save("log", {})["id"]
    device.stop()
    rig.revoke(rig.space, device)
    rig.offline(device)
    device.start()
    count = _write_over_a_gibibyte(rig, device, {"object": log})
    rig.online(device)
    device.wake()
    took = waited(lambda: device.status()["refused"] == count, 60, 1)
    return took == NEVER, f"{device.status()['refused']} of {count} edits are listed as refused"


@case(60, needs_room=True)
def backlog_of_one_object_crawls_after_its_node_dies(rig: Rig) -> Seen:
    """It is judged by the device's CPU for each edit, before and after. In the control no node dies."""
    edits = 300_000
    rig.start()
    tablet = rig.device("tablet")
    log = tablet.save("sensor_log", {})["id"]
    tablet.sync()
    rig.offline(tablet)
    for first in range(0, edits, 1000):
        tablet.batch([{"object": log, "patch": {"reading": at}} for at in range(first, first + 1000)])
    need(tablet.status()["unsaved"] == edits, "the backlog is whole")
    rig.online(tablet)
    tablet.wake()
    cpu = tablet.cpu_seconds()
    until(lambda: tablet.status()["unsaved"] <= edits * 0.75, "the upload begins", 120, 0.02)
    left = tablet.status()["unsaved"]
    usual = (tablet.cpu_seconds() - cpu) / (edits - left)
    need(left > edits / 2, "most of the backlog is left")
    if not rig.is_control:
        max(rig.nodes, key=lambda node: node.metric("offered_changes_total")).kill()
    cpu = tablet.cpu_seconds()
    took = waited(tablet.is_saved, 45)
    ratio = (tablet.cpu_seconds() - cpu) / max(1, left - tablet.status()["unsaved"]) / usual
    return took > 20 and ratio > 4, f"{left} edits were saved {after(took)}, each for {ratio:.1f} times the CPU"
