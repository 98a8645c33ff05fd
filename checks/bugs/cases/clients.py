"""What clients meet: pins and leaving on a full disk, the HTTP API's waits, pages and batches, and `changed`."""

import contextlib
import http.client
import json
import os
import subprocess
import time
from collections import Counter

from catalogue import Seen, case
from disks import Disk
from network import Link
from processes import HOST, Device
from rig import Rig
from waits import NEVER, Repeating, after, aside, need, side_by_side, until, waited


def _tablet_with_drawings(rig: Rig) -> tuple[Device, Disk]:
    """A tablet on a small disk, of which narrowing or leaving would free 40 MiB."""
    disk = rig.disk(Disk, 400)
    tablet = rig.device("tablet", ["order", "drawing"], disk=disk)
    tablet.fill("drawing", 40, 1 << 20)
    tablet.sync()
    return tablet, disk


def _fill(disk: Disk) -> None:
    time.sleep(3)
    disk.fill()
    time.sleep(2)


@case(60)
def unpinning_on_a_full_disk_leaves_no_way_to_free_it(rig: Rig) -> Seen:
    """Unpinning small objects uses up the reserve and frees nothing. Narrowing and leaving then fail for good."""
    rig.start()
    office = rig.device("office")
    notes = [note["id"] for note in office.fill("note", 4000, 8000)]
    office.flush()
    tablet, disk = _tablet_with_drawings(rig)
    side_by_side(tablet.pin, notes, 2)
    tablet.sync()
    _fill(disk)
    unpinned = [] if rig.is_control else notes
    answers = Counter(tablet.call("DELETE", f"{tablet.base}/objects/{note}/pin")[0] for note in unpinned)

    def narrows() -> bool:
        return tablet.call("PUT", tablet.base, {"types": ["order"]})[0] == 200

    took = waited(narrows, 20, 1)
    tablet.restart()
    again = waited(narrows, 5, 1)
    write = tablet.call("POST", f"{tablet.base}/objects?type=order&wait=saved", {"title": "Grease points"})[0]
    leave = tablet.call("DELETE", tablet.base)[0]
    return took == NEVER, (
        f"unpinning gave {dict(answers)}; narrowing worked {after(took)}, and after a restart {after(again)}; "
        f"a write gave {write}, and leaving {leave}"
    )


@case(50)
def a_full_tablet_cannot_leave_after_many_keyed_writes(rig: Rig) -> Seen:
    """Leaving names every key in one commit, which does not fit in the reserve. Long keys only keep this quick."""
    rig.start()
    tablet, disk = _tablet_with_drawings(rig)

    def write(number: int) -> None:
        tablet.create("order", {"number": number}, "" if rig.is_control else f"key={os.urandom(120).hex()}")

    side_by_side(write, range(12_000), 2)
    tablet.sync()
    _fill(disk)
    took = waited(lambda: tablet.call("DELETE", tablet.base)[0] == 204, 20, 1)
    return took == NEVER, f"leaving worked {after(took)}, and {disk.free() >> 20} MiB are free"


@case(10)
def changed_lists_the_objects_of_a_space_that_it_calls_left(rig: Rig) -> Seen:
    """`changed --all-spaces --json` joins its pages, so a mirror that applies `left` first keeps a space for good."""
    rig.start()
    office = rig.device("office")
    office.fill("order", 12_000, 8)
    office.sync()
    mirror: dict[str, str] = {}

    def apply(text: str) -> str:
        page = json.loads(text)
        for stale in [object_id for object_id, space in mirror.items() if space in page["left"]]:
            del mirror[stale]
        for item in page["objects"]:
            mirror[item["id"]] = item["space"]
            if item["gone"]:
                del mirror[item["id"]]
        return str(page["next"])

    words = ["changed", "--all-spaces", "--json", "--device", str(office.data)]
    with subprocess.Popen([rig.program, *words], stdout=subprocess.PIPE, text=True) as command:
        assert command.stdout
        # The pipe holds the command up in its first page.
        text = command.stdout.read(-1 if rig.is_control else 100)
        office.ok("DELETE", office.base)
        cursor = apply(text + command.stdout.read())
    need(command.returncode == 0, "the command succeeds")
    apply(rig.instep(*words, "--after", cursor))
    return bool(mirror), f"the device has left its only space, and the mirror has {len(mirror)} objects"


@case(10)
def a_page_of_contents_fails_as_photos_are_saved(rig: Rig) -> Seen:
    """An on-demand object that is freed between the list and the read of its content fails the whole page."""
    rig.start()
    tablet = rig.device("tablet", ["photo"])
    if not rig.is_control:
        tablet.ok("PUT", tablet.base, {"types": [], "on_demand": ["photo"]})
    errors: list[str] = []

    def read() -> None:
        status, page = tablet.call("GET", f"{tablet.base}/contents?type=photo&state=present")
        if status != 200:
            errors.append(f"{status} {page['message']}")

    with Repeating(0, read), Repeating(0, read):
        for _ in range(10):
            tablet.fill("photo", 300, 100)
            tablet.sync()
    return bool(errors), f"the pages that failed: {dict(Counter(errors))}"


@case(10)
def a_dropped_write_is_answered_as_queued(rig: Rig) -> Seen:
    """`wait=saved` answers 202, which says that the write stays queued, when an erasure has dropped it."""
    rig.start()
    tablet = rig.device("tablet")
    order = tablet.save("order", {"title": "Grease points"})["id"]
    tablet.sync()
    rig.offline(tablet)
    path = f"{tablet.base}/objects/{order}/changes?wait=saved&timeout_ms=60000"
    answer = aside(tablet.call, "POST", path, {"done": True})
    until(lambda: not tablet.is_saved(), "the edit is queued")
    if not rig.is_control:
        rig.instep("space", "erase", rig.space, order, "--yes", *rig.admin)
    rig.online(tablet)
    tablet.wake()
    code, status = answer.result()[0], tablet.status()
    seen = f"the answer is {code}, with {status['unsaved']} unsaved and {status['refused']} refused"
    return code == 202 and not status["unsaved"], seen


@case(15)
def fetch_does_nothing_behind_many_waiting_syncs(rig: Rig) -> Seen:
    """While 512 requests wait offline, `fetch` neither gives a held object nor pins a skipped one."""
    rig.start()
    office = rig.device("office")
    order, photo = office.save("order", {"title": "Grease points"})["id"], office.save("photo", b"pixels")["id"]
    tablet = rig.device("tablet", ["order"])
    rig.offline(tablet)
    with contextlib.ExitStack() as waiting:
        for _ in range(500 if rig.is_control else 520):
            connection = waiting.enter_context(contextlib.closing(http.client.HTTPConnection(HOST, tablet.http_port)))
            connection.request("POST", f"{tablet.base}/sync?timeout_ms=60000", headers=tablet.headers)
        time.sleep(3)
        held, _ = (tablet.call("POST", f"{tablet.base}/objects/{it}/fetch?timeout_ms=1000")[0] for it in (order, photo))
    state = tablet.get(photo)["state"]
    return held != 200 or state == "skipped", f"the held order gave {held}, and the fetched photo is {state}"


@case(40, needs_room=True)
def the_cluster_saves_a_part_of_an_http_batch_of_puts(rig: Rig) -> Seen:
    """Puts that remove fields are longer than their request, so one request can pass 64 MiB and is then split."""
    rig.start()
    link, count = Link(buffer=1 << 20), 6000
    importer = rig.device("importer", link=link)
    fields = {os.urandom(20).hex(): 1 for _ in range(150 if rig.is_control else 330)}
    for start in range(0, count, 500):
        importer.batch([{"type": "asset", "name": str(name), "patch": fields} for name in range(start, start + 500)])
    importer.sync()
    link.shape(80_000)
    rows = [{"type": "asset", "name": str(name), "patch": {"retired": True}} for name in range(count)]
    code, reply = importer.call("POST", f"{importer.base}/batch", {"writes": rows})
    if reply.get("error") == "too_large" and not rig.is_control:
        retired = importer.ok("GET", f"{importer.base}/named/asset/0")["value"].get("retired", False)
        return retired, f"the batch is refused as too large; its first put was made: {retired}"
    need(code == 200, f"the batch is taken: {code}")
    puts = reply["writes"]
    until(lambda: importer.status()["unsaved"] < count, "a put is saved", 120, 0.01)
    importer.kill()
    tablet = rig.device("tablet", [])
    tablet.sync()
    heads = {head for it in tablet.ok("GET", f"{tablet.base}/objects?limit=10000")["objects"] for head in it["heads"]}
    saved = sum(put["change"] in heads for put in puts)
    return 0 < saved < count, f"after a sync, another device has {saved} of the batch's {count} puts"
