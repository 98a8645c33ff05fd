"""On a thin link, or one that is cut often, work waits behind other work or begins again for ever."""

import os
import time

from catalogue import Seen, case
from network import Link, Way
from processes import Device, noise
from rig import Rig
from waits import NEVER, after, need, now, side_by_side, until, waited

CUT_EVERY = 10


@case(155)
def change_of_15_kb_never_arrives_on_a_cut_link(rig: Rig) -> Seen:
    """The control has 17 KB, which travels in parts."""
    rig.start()
    office, link = rig.device("office"), Link(20, 1.5, buffer=32_768)
    office.save("order", {})
    tablet = rig.device("tablet", link=link)
    link.cut()
    orders = [office.save("order", body)["id"] for body in (os.urandom(17_000 if rig.is_control else 15_500), {"n": 1})]
    for cuts in range(15):
        if waited(lambda: all(map(tablet.has, orders)), CUT_EVERY) < NEVER:
            return False, f"it and a later small change arrived after {cuts} cuts"
        link.cut()
    return True, f"after 15 cuts the tablet has it, and a later small change: {list(map(tablet.has, orders))}"


@case(170)
def later_spaces_never_sync_on_a_cut_link(rig: Rig) -> Seen:
    """After each cut a tablet subscribes to its 50 spaces in the same order. The control has no cuts."""
    rig.start()
    spaces, link = sorted(rig.spaces(50)), Link()
    desk = rig.device("desk", spaces=spaces)
    for space in spaces:
        desk.at(space).batch([{"type": f"type_{n}", "patch": {"n": n}} for n in range(12)])
        desk.at(space).sync()
    tablet = rig.device("tablet", ["type_0", "type_1"], spaces, link)
    link.dark = {0, 1, 2}
    link.cut()
    lacking = {space: desk.at(space).save("type_0", {"title": "new order"})["id"] for space in spaces}
    tablet.at(spaces[-1]).create("type_1", {"signed": True})
    link.kbit, link.rtt, link.dark = 20, 0.3, set()
    link.cut()
    end = now() + 150
    while lacking and now() < end:
        time.sleep(CUT_EVERY)
        if not rig.is_control:
            link.cut()
        lacking = {space: order for space, order in lacking.items() if not tablet.at(space).has(order)}
    return bool(lacking), f"{len(lacking)} of 50 spaces lack their one new order"


def _large_payload_on_a_cut_link(rig: Rig, way: Way) -> Seen:
    """The list of a payload's chunks takes longer than the link stays up. The control has 4 MiB, for 100."""
    rig.start()
    link, video = Link(), os.urandom((4 if rig.is_control else 100) << 20)
    tablet = rig.device("tablet", link=link)
    tablet.kill()
    link.shape(20, 0.3)
    if way is Way.DOWN:
        rig.device("desk").save("video", video)
    tablet.start()
    if way is Way.UP:
        tablet.create("video", video)
    began = now()
    for _ in range(9):
        time.sleep(CUT_EVERY)
        link.cut()
    folders = [tablet.data] if way is Way.DOWN else [node.data for node in rig.nodes]
    stored = sum(part.stat().st_blocks * 512 for folder in folders for part in folder.glob("payloads/*/*/*.part"))
    return stored == 0, f"after 9 cuts {link.crossed(way, began)} bytes have crossed, and {stored} are stored"


@case(95)
def large_upload_never_begins_on_a_cut_link(rig: Rig) -> Seen:
    return _large_payload_on_a_cut_link(rig, Way.UP)


@case(95)
def large_download_never_begins_on_a_cut_link(rig: Rig) -> Seen:
    return _large_payload_on_a_cut_link(rig, Way.DOWN)


@case(165)
def queued_photos_never_go_up_on_a_cut_link(rig: Rig) -> Seen:
    """After each cut their records are all offered again, ahead of any payload. The control has 4 photos, for 70."""
    rig.start()
    link, photos = Link(20, 1.5), 4 if rig.is_control else 70
    tablet = rig.device("tablet", link=link)
    for _ in range(photos):
        tablet.create("photo", os.urandom(17_000))
    for _ in range(15):
        time.sleep(CUT_EVERY)
        saved = photos - tablet.status()["unsaved"]
        link.cut()
        if saved >= 2:
            break
    return saved < 2, f"{saved} of {photos} photos are saved, and {link.crossed(Way.UP)} bytes have gone up"


@case(50)
def backlog_of_one_space_stops_saving_in_another(rig: Rig) -> Seen:
    """In the control the backlog is in the space whose id sorts last."""
    rig.start()
    spaces, link = sorted(rig.spaces(2), reverse=rig.is_control), Link()
    busy = rig.device("tablet", spaces=spaces, link=link)
    quiet = busy.at(spaces[1])
    link.shape(256, 0.1)
    quiet.save("sign_off", {"by": "crew 4"})
    busy.fill("reading", 6000, 500, step=1)
    time.sleep(10)
    in_busy = busy.time_to_save("sign_off", {"by": "crew 5"}, 60)
    need(busy.status()["unsaved"] > 1500, "the backlog lasts")
    took = quiet.time_to_save("sign_off", {"by": "crew 5"}, 20)
    return took > 20, f"a sign-off was saved {after(in_busy)} in the busy space, and {after(took)} in the other"


@case(45)
def small_writes_wait_for_a_long_batch_after_two_cuts(rig: Rig) -> Seen:
    """The control has no cuts."""
    rig.start()
    link = Link(256, 0.1)
    tablet = rig.device("tablet", link=link)
    tablet.fill("reading", 6000, 500, step=6000)
    time.sleep(5)
    need(tablet.time_to_save("sign_off", {"by": "crew 5"}, 10) < 10, "a write is quick at first")
    for _ in range(2):
        if not rig.is_control:
            link.cut()
        time.sleep(5)
    took = tablet.time_to_save("sign_off", {"by": "crew 5"}, 20)
    return took > 20, f"a sign-off was saved {after(took)}"


@case(95)
def fast_upload_waits_for_a_slow_device_with_the_same_payload(rig: Rig) -> Seen:
    """Both use the same owner. In the control the slow device writes other bytes."""
    rig.start()
    good = Link()
    desk = rig.device("desk", link=good)
    for attempt in range(30):
        thin = Link()
        tablet = rig.device(f"tablet{attempt}", link=thin)
        if thin.busiest(Way.DOWN) == good.busiest(Way.DOWN):
            break
        tablet.kill()
    need(tablet.is_running(), "a tablet uses the desk's owner")
    drawing = desk.save("cad", b"first draft")["id"]
    tablet.sync()
    good.shape(16_000, 0.02)
    thin.shape(128, 0.1)
    data, began = os.urandom(20 << 20), now()
    desk.edit(drawing, data)
    time.sleep(2)
    tablet.edit(drawing, os.urandom(len(data)) if rig.is_control else data)
    took = now() - began + waited(desk.is_saved, began + 90 - now())
    return took == NEVER, f"the desk's 21 MB, on 16 Mbit/s, were saved {after(took)}"


def _edit_behind_photos(rig: Rig, way: Way) -> Seen:
    """A checklist gets an edit of 18 KB, and then a tiny one. In the control the first is under 16 KiB."""
    rig.start()
    spaces, link = rig.spaces(2), Link()
    archive = spaces[0 if way is Way.UP else 1]
    desk, tablet = rig.device("desk", spaces=spaces), rig.device("tablet", ["checklist"], spaces, link)
    checklist = desk.save("checklist", {"done": False})["id"]
    tablet.sync()
    writer, reader = (tablet, desk) if way is Way.UP else (desk, tablet)
    link.shape(2000, 0.06)
    writer.at(archive).select("all")
    for _ in range(100):
        writer.at(archive).create("photo", os.urandom(500_000))
    desk.at(archive).sync()
    tablet.at(archive).select(["checklist", "photo"])
    time.sleep(15)
    items = [{"item": f"Check bolt {n} of the bogie frame", "ok": True} for n in range(270 if rig.is_control else 310)]
    writer.edit(checklist, {"items": items})
    writer.edit(checklist, {"done": True})
    took = waited(lambda: reader.get(checklist)["value"]["done"], 30)
    return took > 30, f"the edits arrived {after(took)}, when {reader.at(archive).held('photo')} of 100 photos had"


@case(50)
def live_edit_waits_behind_the_photos_of_another_space(rig: Rig) -> Seen:
    return _edit_behind_photos(rig, Way.DOWN)


@case(50)
def own_edit_waits_behind_own_photos(rig: Rig) -> Seen:
    return _edit_behind_photos(rig, Way.UP)


@case(105)
def upload_stays_with_an_owner_that_is_cut_off(rig: Rig) -> Seen:
    """The rest of it goes to the owner that cannot save it, and then all goes again. The control kills that owner."""
    nodes, link, size = rig.start(), Link(2000, 0.06), 12_000_000
    tablet = rig.device("tablet", link=link)
    tablet.create("video", os.urandom(size))
    time.sleep(4)
    owner = nodes[link.busiest(Way.UP)]
    if rig.is_control:
        owner.kill()
    else:
        rig.firewall.part(owner, nodes)
    until(lambda: tablet.is_saved() or link.crossed(Way.UP) > 1.3 * size, "the upload goes on", 250, 0.5)
    sent = link.crossed(Way.UP)
    return sent > 1.3 * size, f"{sent} bytes went up for a payload of {size}"


@case(45)
def slow_uploads_hold_up_all_other_uploads(rig: Rig) -> Seen:
    """30 tablets on 256 kbit/s each have a backlog of photos. The control has 12."""
    rig.start()
    desk = rig.device("desk", spaces=[rig.new_space("office")])
    desk.save("photo", os.urandom(100_000))

    def fill(number: int) -> Device:
        tablet = rig.device(f"tablet{number}", ["photo"], link=Link(256, buffer=8192, only=Way.UP))
        for _ in range(16):
            tablet.batch([{"type": "photo", "bytes": noise(50_000)} for _ in range(64)])
        return tablet

    side_by_side(fill, range(12 if rig.is_control else 30), 4)
    time.sleep(3)
    times: list[float] = []
    while len(times) < 5 and NEVER not in times:
        times.append(desk.time_to_save("photo", os.urandom(100_000), 10))
        time.sleep(1)
    return max(times) >= 10, f"a photo of 100 KB, in another space and on a fast link, was saved {after(max(times))}"


@case(50, needs_room=True)
def photo_goes_up_again_after_the_link_slows(rig: Rig) -> Seen:
    """The socket takes all of it at the old rate, and the device gives up. The control's link is always slow."""
    rig.start()
    link, size = Link(24, 0.3) if rig.is_control else Link(), 120_000
    tablet = rig.device("tablet", link=link)
    tablet.save("photo", os.urandom(100 if rig.is_control else 2_000_000))
    link.shape(24, 0.3)
    tablet.sync()
    before = link.crossed(Way.UP)
    tablet.create("photo", os.urandom(size))
    until(lambda: tablet.is_saved() or link.crossed(Way.UP) > before + 1.5 * size, "the upload goes on", 150, 0.5)
    sent = link.crossed(Way.UP) - before
    return sent > 1.5 * size, f"{sent} bytes went up for a payload of {size}"
