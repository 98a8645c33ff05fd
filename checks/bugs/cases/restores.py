"""A restore of every node loses what a backup or a device still holds, or what was saved since."""

import os
import time

from cases.maps import add_node
from catalogue import Seen, case
from network import Link, Way
from processes import Device, Node
from rig import Rig
from waits import need, until, waited


def _grow(rig: Rig, count: int, spaces: list[str]) -> tuple[list[Node], list[str]]:
    """Adds so many nodes. Gives them, and the spaces that then lie on them alone."""
    added = [add_node(rig) for _ in range(count)]
    moved = [space for space in spaces if set(rig.owners(space)) <= set(added)]
    need(moved, "a space lies on new nodes alone")
    return added, moved


def _listed(device: Device) -> int:
    return len(device.ok("GET", f"{device.base}/objects?limit=5000")["objects"])


@case(100)
def photos_stay_lost_though_their_tablet_holds_them(rig: Rig) -> Seen:
    """The last backup is of a node behind 100 Mbit/s, which has the photos' changes but not yet all their payloads.

    In the control it fetches them first."""
    *others, last = nodes = rig.init()
    for node in others:
        Link(100_000, buffer=1 << 20, only=Way.DOWN).carry(last, [node])
    rig.start()
    for node in others:
        node.back_up()
        rig.ready()
    tablet = rig.device_at(others, "tablet")
    photos = [tablet.save("photo", os.urandom(3 << 20)) for _ in range(20)]
    if rig.is_control:
        until(lambda: not last.metric("missing_payloads"), "the slow node has every payload")
    else:
        need(last.metric("missing_payloads"), "the slow node lacks payloads")
    last.back_up()
    tablet.sync(60)
    for node in nodes:
        node.kill()
    rig.restore(nodes)
    rig.open()
    tablet.sync(60)
    office = rig.device("office", waits=False)
    waited(lambda: office.status()["in_step"] and office.held("photo") == len(photos), 90)
    paths = [f"{office.base}/objects/{photo['id']}/changes/{photo['change']}" for photo in photos]
    lacking = sum(office.call("GET", path)[0] != 200 for path in paths)
    return lacking > 0, f"a new device cannot read {lacking} of {len(photos)} photos"


@case(60)
def mixed_backups_lose_whole_spaces(rig: Rig) -> Seen:
    """Four nodes are added after the backups, and then only node 0 is backed up again. In the control it is not."""
    first, spaces = rig.start(), rig.spaces(40)
    sensor, tablet = rig.device("sensor", spaces=spaces), rig.device("tablet", ["order"], spaces)
    logs = [{"type": "log", "patch": {"n": number}} for number in range(20)]
    for space in spaces:
        sensor.at(space).batch([*logs, {"type": "order", "patch": {}}])
        sensor.at(space).flush(60)
    sensor.kill()
    until(lambda: all(_listed(tablet.at(space)) == len(logs) + 1 for space in spaces), "the tablet has all heads")
    rig.back_up()
    added, moved = _grow(rig, 4, spaces)
    if not rig.is_control:
        first[0].back_up()
        rig.ready()
    tablet.stop()
    for node in rig.nodes:
        node.wipe()
    for node in first:
        node.restore()
        node.start("--recover")
    if not rig.is_control:
        for node in added:
            node.start("--recover")
    rig.ready(60)
    if rig.is_control:
        rig.open()
    else:
        rig.attempt("cluster", "status", rig.cluster)
        if "instep cluster restore" in rig.attempt("cluster", "open", rig.cluster).error:
            first[1].stop()
            rig.instep("cluster", "restore", rig.cluster, first[1].data, "--yes")
            first[1].start()
            rig.ready(60)
            rig.attempt("cluster", "status", rig.cluster)
            rig.instep("cluster", "open", rig.cluster, "--accept-loss")
    is_healthy = rig.is_healthy(30)
    # The tablet has only stubs of the logs, so a space that it brings back lacks them.
    tablet.start()
    for space in moved:
        tablet.at(space).syncs(15)
    office = rig.device("office", spaces=spaces)
    served = [space for space in spaces if office.at(space).syncs(20)]
    short = sum(office.at(space).held("log") < len(logs) for space in served)
    need(short or served == spaces, "every space is served")
    return short > 0, f"{short} of {len(spaces)} spaces have lost logs; the cluster was healthy: {is_healthy}"


def _nodes_of_a_lost_map_return(rig: Rig, count: int) -> Seen:
    """Three nodes that were added after the backup are out of reach during the restore. In the control none returns."""
    first, spaces = rig.start(), rig.spaces(80)
    sensor = rig.device("sensor", spaces=spaces)
    sensor.stop()
    rig.back_up()
    added, _ = _grow(rig, 3, spaces)
    for node in rig.nodes:
        node.kill()
    for node in first:
        node.restore()
        node.start("--recover")
    rig.ready(60)
    rig.open()
    rig.is_healthy(30)
    sensor.start()
    saved = {space: sensor.at(space).save("log", {"n": 1})["id"] for space in spaces}
    sensor.kill()
    if not rig.is_control:
        for node in added[:count]:
            node.start()
    time.sleep(5)
    if not rig.is_healthy(40):
        sensor.start()
        for space in spaces:
            sensor.at(space).create("log", {"n": 2})
        time.sleep(20)
        if stopped := sum(not sensor.at(space).is_saved() for space in spaces):
            return True, f"{stopped} of {len(spaces)} spaces save nothing"
        sensor.kill()
    office = rig.device("office", spaces=spaces)
    served = [space for space in spaces if office.at(space).syncs(20)]
    lost = sum(not office.at(space).has(saved[space]) for space in served)
    need(lost or served == spaces, "every space is served")
    return lost > 0, f"{lost} of {len(spaces)} changes that were saved after the restore are lost"


@case(70)
def nodes_of_a_lost_map_undo_saved_changes(rig: Rig) -> Seen:
    return _nodes_of_a_lost_map_return(rig, 3)


@case(120)
def one_node_of_a_lost_map_stops_spaces(rig: Rig) -> Seen:
    return _nodes_of_a_lost_map_return(rig, 1)
