"""A former owner keeps its copy beside an absent owner, although the other two have erased a photo in it."""

import os
from collections.abc import Callable

from catalogue import Seen, case
from disks import files_with
from processes import Device
from rig import Rig
from waits import NEVER, after, aside, need, until, waited


def _erase_beside_an_absent_owner(rig: Rig, earlier: Callable[[str, Device], object]) -> Seen:
    """The space moves off node 0, and node 2 dies during the move."""
    former, keeper, absent, _ = rig.start(4)
    space = rig.spaces_owned_by((0, 1, 2))[0]
    writer, secret = rig.device("writer", spaces=[space]), os.urandom(32)
    photo = writer.save("photo", secret + os.urandom(50_000))["id"]
    earlier(space, writer)
    own = former.space(space).get("deletions")
    rig.firewall.part(absent, rig.nodes)
    move = aside(rig.attempt, "space", "move", space, "--to", "1,2,3", *rig.admin)
    until(lambda: keeper.metric("map_changing"), "the move has begun")
    absent.kill()
    move.result()
    until(lambda: rig.has_map(int(keeper.metric("map_version")), rig.running()), "the move has ended")
    need(files_with(former.data, secret), "the former owner has kept its copy")
    rig.instep("space", "erase", space, photo, "--yes", *rig.admin)
    took = waited(lambda: not files_with(former.data, secret), 60, 1)
    counts = [node.space(space).get("deletions") for node in rig.running()[1:]]
    return took == NEVER, f"the photo leaves it {after(took)}; it counts {own} deletions, and the owners {counts}"


def _erase_three_orders(rig: Rig, space: str, writer: Device) -> None:
    orders = [it["id"] for it in writer.fill("order", 5, 100)]
    writer.sync()
    rig.instep("space", "erase", space, *orders[:3], "--yes", *rig.admin)


@case(120)
def erased_photo_stays_on_a_former_owner_if_earlier_erasures_have_expired(rig: Rig) -> Seen:
    """In the control `cluster expire` does not run."""

    def earlier(space: str, writer: Device) -> None:
        rig.instep("space", "retain", space, "--type", "order", "--keep", "8s", "--yes", *rig.admin)
        writer.sync()
        _erase_three_orders(rig, space, writer)
        if not rig.is_control:
            expire = ["cluster", "expire", rig.cluster, "--yes"]
            until(lambda: rig.attempt(*expire).code == 0 and not writer.held("order"), "the orders expire", 60, 1)

    return _erase_beside_an_absent_owner(rig, earlier)


@case(120)
def erased_photo_stays_on_a_former_owner_that_has_had_the_space_twice(rig: Rig) -> Seen:
    """In the control it has had it once."""

    def earlier(space: str, writer: Device) -> None:
        _erase_three_orders(rig, space, writer)
        for owners in [] if rig.is_control else ["1,2,3", "0,1,2"]:
            rig.instep("space", "move", space, "--to", owners, *rig.admin)
            need(rig.is_healthy(30), "the cluster is healthy")

    return _erase_beside_an_absent_owner(rig, earlier)


@case(120)
def erased_photo_stays_unnamed_or_for_good_on_a_former_owner_that_returns_while_an_owner_is_down(rig: Rig) -> Seen:
    """It was down during the move. In the control no owner is down."""
    former, *_, absent = rig.start(4)
    space = rig.spaces_owned_by((0, 1, 2))[0]
    secret = os.urandom(32)
    photo = rig.device("writer", spaces=[space]).save("photo", secret + os.urandom(50_000))["id"]
    need(rig.is_healthy(30), "the cluster is healthy")
    former.stop()
    rig.instep("space", "move", space, "--to", "1,2,3", *rig.admin)
    until(lambda: rig.has_map(2, rig.running()), "the move has ended")
    if not rig.is_control:
        absent.stop()
    rig.instep("space", "erase", space, photo, "--yes", *rig.admin)
    former.start()
    if not rig.is_control:
        # It cannot know yet that its copy is not the last.
        if waited(lambda: "keeps old copies" in rig.attempt("cluster", "status", rig.cluster).out, 60, 1) == NEVER:
            return bool(files_with(former.data, secret)), "the status does not name the old copy"
        absent.start()
    took = waited(lambda: not files_with(former.data, secret), 90, 1)
    return took == NEVER, f"the photo leaves it {after(took)}; it is ready: {former.is_ready()}"
