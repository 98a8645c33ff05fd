"""A former owner has the only copy of a saved photo."""

import os
import time
import tomllib
from collections.abc import Callable

from cases.upgrading import begin_with, switch
from catalogue import Seen, case
from disks import files_with
from processes import Node
from rig import Rig
from waits import NEVER, need, until, waited


def _move_off_a_stopped_node(rig: Rig) -> tuple[list[Node], bytes]:
    """Gives the new owners, none of them a peer of node 0, and the start of a photo that is newer than the backup."""
    nodes = rig.start(12)
    groups = [set(group["owners"]) for group in tomllib.loads(rig.map.read_text())["group"]]
    own = [group for group in groups if 0 in group]
    far = next(group for group in groups if not any(group & other for other in own))
    space = rig.spaces_owned_by(tuple(sorted(own[0])))[0]
    writer, photo = rig.device("writer", spaces=[space]), os.urandom(32)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    writer.save("photo", photo + os.urandom(50_000))
    writer.wipe()
    need(rig.is_healthy(30), "the cluster is healthy")
    nodes[0].stop()
    rig.instep("space", "move", space, "--to", ",".join(map(str, far)), *rig.admin)
    return [nodes[index] for index in far], photo


def _start_until_it_has_the_map(rig: Rig) -> None:
    rig.nodes[0].start()
    rig.ready()
    until(lambda: rig.has_map(2, rig.nodes), "all nodes have the map")
    time.sleep(1)


def _returns_after_a_loss(rig: Rig, owners: list[Node], photo: bytes, come_back: Callable[[], object]) -> Seen:
    """The owners lose their disks, and are restored. In the control the former owner is back before `open`."""
    former = rig.nodes[0]
    need(files_with(former.data, photo), "the former owner has the photo")
    for node in owners:
        node.wipe()
    for node in owners:
        node.start()
    until(lambda: all(node.is_ready() for node in owners), "the owners recover")
    rig.instep("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes")
    if not rig.is_control:
        rig.open()
        time.sleep(5)
    come_back()
    is_lost = waited(lambda: not any(files_with(node.data, photo) for node in [former, *owners]), 40, 1) < NEVER
    by_word = former.has_logged("dropping the old copies")
    return is_lost, f"the photo's only copy is gone: {is_lost}; dropped on the owners' word: {by_word}"


@case(60)
def former_owner_that_was_down_drops_the_only_copy(rig: Rig) -> Seen:
    return _returns_after_a_loss(rig, *_move_off_a_stopped_node(rig), rig.nodes[0].start)


@case(140)
def former_owner_that_was_paused_drops_the_only_copy(rig: Rig) -> Seen:
    owners, photo = _move_off_a_stopped_node(rig)
    _start_until_it_has_the_map(rig)
    rig.nodes[0].pause()
    return _returns_after_a_loss(rig, owners, photo, rig.nodes[0].resume)


@case(140)
def former_owner_that_reaches_the_owners_before_its_peers_drops_the_only_copy(rig: Rig) -> Seen:
    owners, photo = _move_off_a_stopped_node(rig)
    _start_until_it_has_the_map(rig)
    former = rig.nodes[0]
    former.pause()
    rig.firewall.part(former, [node for node in rig.nodes if node not in owners])
    return _returns_after_a_loss(rig, owners, photo, former.resume)


@case(70)
def former_owner_drops_the_only_copy_once_it_is_upgraded(rig: Rig) -> Seen:
    """The cluster runs 0.9.0 until after `open`."""
    _, new = begin_with(rig, "0.9.0")
    owners, photo = _move_off_a_stopped_node(rig)
    _start_until_it_has_the_map(rig)
    return _returns_after_a_loss(rig, owners, photo, lambda: switch(rig, new))
