"""A large payload is called saved with too few copies, or does not come back."""

import os
import re
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

from catalogue import Seen, case
from disks import Disk
from network import Link, Way
from processes import Json, Node
from rig import Rig
from waits import Repeating, need, until


def _whole_payloads(*nodes: Node) -> int:
    return len({it.name for node in nodes for it in node.data.glob("payloads/*/*/*") if it.suffix != ".part"})


def _reset_until_ready(node: Node, links: Sequence[Link]) -> None:
    def reset() -> None:
        for link in links:
            link.cut()

    with Repeating(1, reset):
        until(node.is_ready, f"{node.name} is ready", 120)


class _Route:
    """The connections between two nodes, whichever has dialled. Only what the source sends has a rate."""

    def __init__(self, source: Node, sink: Node) -> None:
        dialled_by_source = Link(buffer=128 << 10, only=Way.UP)
        self.dialled_by_sink = Link(buffer=128 << 10, only=Way.DOWN)
        dialled_by_source.carry(source, [sink])
        self.dialled_by_sink.carry(sink, [source])
        self.links = [dialled_by_source, self.dialled_by_sink]

    def shape(self, kbit: float, rtt: float = 0) -> None:
        for link in self.links:
            link.shape(kbit, rtt)


class _LateThird:
    """Three owners. The third is on slow links, so it gets the records of photos long before their bytes."""

    def __init__(self, rig: Rig) -> None:
        self._rig = rig
        self.first, self.second, self.third = rig.init()
        self.to_first = _Route(self.second, self.first)
        self.to_third = [_Route(self.first, self.third), _Route(self.second, self.third)]
        rig.start()

    def save(self, count: int, size: int, kbit: int, rtt: float = 0) -> list[tuple[Json, bytes]]:
        """Slows the links to the third, and leaves these photos on the other two, and on no device."""
        camera = self._rig.device("camera")
        self._rig.firewall.cut(camera, [self.third])
        for route in self.to_third:
            route.shape(kbit, rtt)
        made = [(camera.create("photo", photo), photo) for photo in map(os.urandom, [size] * count)]
        camera.flush()
        until(lambda: _whole_payloads(self.first) == _whole_payloads(self.second) == count, "two have the photos")
        until(lambda: self.third.space(self._rig.space).get("objects") == count, "the third has their records")
        camera.wipe()
        return made

    def lose_the_second(self, made: Sequence[tuple[Json, bytes]]) -> Seen:
        """Once the first is ready, it has to have every photo, and no photo may go with the second's disk."""
        until(self.first.is_ready, "the first owner is ready", 120)
        had = _whole_payloads(self.first)
        self._rig.ready()
        need(_whole_payloads(self.third) < len(made), "the third still lacks photos")
        self.second.wipe()
        for route in (self.to_first, *self.to_third):
            route.shape(0)
        self.second.start()
        self._rig.ready(120)
        office = self._rig.device("office", waits=False)
        office.syncs(20)
        paths = ((f"{office.base}/objects/{it['id']}/changes/{it['change']}", photo) for it, photo in made)
        read = sum(office.call("GET", path)[1] == photo for path, photo in paths)
        left = _whole_payloads(*self._rig.nodes)
        seen = f"it was ready with {had} of {len(made)}; after the next lost disk {left} are left, and {read} are read"
        return min(had, left, read) < len(made), seen


@case(30)
def photo_stays_lost_though_its_device_holds_it(rig: Rig) -> Seen:
    """Two owners lose their disks, and the third has only the photo's record. In the control it lacks that too."""
    *lost, third = rig.init()
    disk = rig.disk(Disk, 200, third)
    rig.start()
    camera, photo = rig.device("camera"), os.urandom(10 << 20)
    if rig.is_control:
        third.stop()
    disk.fill(25 << 20)
    made = camera.save("photo", photo)
    until(lambda: camera.status()["in_step"], "the camera is in step")
    until(lambda: rig.is_control or third.space(rig.space).get("objects") == 1, "the third owner has the record")
    need(rig.is_control or third.metric("missing_payloads"), "it lacks the photo")
    for node in lost:
        node.wipe()
    disk.unfill()
    for node in rig.nodes if rig.is_control else lost:
        node.start()
    rig.ready(120)
    rig.attempt("cluster", "status", rig.cluster)
    rig.attempt("cluster", "open", rig.cluster)
    camera.syncs(30)
    path = f"{camera.base}/objects/{made['id']}/changes/{made['change']}"
    need(camera.ok("GET", path) == photo, "the camera holds the photo")
    office = rig.device("office", waits=False)
    office.syncs(70)
    is_back = office.call("GET", path)[1] == photo
    return not is_back, f"the photo comes back: {is_back}"


@case(30, needs_room=True)
def node_without_its_payload_files_is_ready(rig: Rig) -> Seen:
    """A stopped owner loses its folder of payloads. In the control it loses all its data."""
    owners = _LateThird(rig)
    made, node = owners.save(40, 5 << 20, kbit=1600), owners.first
    time.sleep(2)
    node.stop()
    shutil.rmtree(node.data if rig.is_control else node.data / "payloads")
    node.start()
    return owners.lose_the_second(made)


@case(100, needs_room=True)
def flaky_third_owner_makes_a_refill_give_up_photos(rig: Rig) -> Seen:
    """The third is asked for the waiting photos again after each reset of its links. The control resets none."""
    owners = _LateThird(rig)
    node = owners.first
    node.back_up()
    rig.ready()
    made = owners.save(500, 300_000, kbit=800)
    node.restore()
    owners.to_first.shape(24_000)
    # The third is to answer first.
    rig.firewall.part(node, [owners.second], resets=True)
    node.start("--recover")
    until(lambda: node.metric("missing_payloads") >= len(made), "the restored owner has the records")
    time.sleep(1)
    rig.firewall.join(node, [owners.second])
    until(lambda: node.metric("peer_connected") == 2, "it reaches the second")
    _reset_until_ready(node, [] if rig.is_control else [it for route in owners.to_third for it in route.links])
    return owners.lose_the_second(made)


@case(100, needs_room=True)
def refill_gives_up_a_video_that_is_still_arriving(rig: Rig) -> Seen:
    """The third denies having it after each reset of the link that brings it. The control resets nothing."""
    owners = _LateThird(rig)
    made, node = owners.save(1, 100 << 20, kbit=1600, rtt=0.24), owners.first
    node.wipe()
    owners.to_first.shape(20_000)
    node.start()
    until(lambda: node.metric("missing_payloads") == node.space(rig.space).get("objects") == 1, "it has the record")
    time.sleep(3)
    _reset_until_ready(node, [] if rig.is_control else [owners.to_first.dialled_by_sink])
    return owners.lose_the_second(made)


@case(90)
def erased_photos_are_logged_as_lost(rig: Rig) -> Seen:
    """A node comes back on an old folder that lacks five photos. Four have been erased, and one is really lost.

    In the control the folder has the erased ones.
    """
    node, *others = rig.start()
    writer = rig.device("writer")
    lost, *erased = (it["id"] for it in writer.fill("photo", 5, 50_000))
    writer.flush()
    writer.wipe()

    def files(folder: Path, *objects: str) -> list[Path]:
        return [file for it in objects for file in folder.glob(f"payloads/*/*/{it}-*")]

    until(lambda: all(len(files(it.data, lost, *erased)) == 5 for it in rig.nodes), "all owners have the photos")
    node.back_up()
    node.restore()
    rig.instep("space", "erase", rig.space, *erased, "--yes", *rig.admin)
    until(lambda: not any(files(it.data, *erased) for it in others), "the others remove the erased photos")
    gone = [] if rig.is_control else files(node.data, *erased)
    for file in gone + [file for it in rig.nodes for file in files(it.data, lost)]:
        file.unlink()
    node.start("--recover")
    until(lambda: node.has_logged("no node has these large payloads"), "the real loss is logged")
    time.sleep(12)
    count = sum(map(int, re.findall(r"no node has these large payloads.* count=(\d+)", node.log_file.read_text())))
    return count != 1, f"the log calls {count} lost"
