"""Nodes that start on old, empty and damaged disks, with no flag."""

import contextlib
import time
from collections.abc import Iterator

from load.drills import damage, folders, outages
from load.drills.cluster import frozen
from load.drills.folders import Copy
from load.drills.hand import RECEIPT, SIZES, Hand
from load.drills.patience import SECONDS_TO_GO_WRONG, wait_for
from load.drills.stage import WAYS_TO_BE_AWAY, Stage
from processes import Node


def harm(stage: Stage, node: Node, how: str, payload: bytes = b"") -> None:
    """The node is stopped. If it has no copy of the payload to flip, its newest copy is put back."""
    if how == "wipe":
        node.wipe()
    elif how == "snapshot":
        folders.roll_back(node, Copy.NEW)
    elif how != "flip" or not damage.flip_marker(stage, node, payload[-16:]):
        folders.put_back(node, Copy.OLD if how == "older copy" else Copy.NEW)


def _watch_it_wait(stage: Stage, starter: Node, holder: Node, receipt: str) -> None:
    """Whether anything is served meanwhile is judged by the same rules as ever."""
    wait_for(f"{starter.name} answers", lambda: starter.ask("/healthz")[0] == 200)
    end = time.monotonic() + SECONDS_TO_GO_WRONG
    while time.monotonic() < end:
        stage.courier.sync(1000)
        stage.courier.get(receipt)
        time.sleep(0.1)
    status, said = starter.ask("/readyz")
    listed = stage.cluster.attempt(*stage.cluster.words("status"))
    rows = [row for row in (listed.out + listed.error).splitlines() if starter.address in row]
    stage.note("waiting", who=starter.name, holder=holder.index, status=status, said=str(said), rows=rows)


@contextlib.contextmanager
def only_holder_away(stage: Stage, third_is: str, how: str, holder_is: str, size: int) -> Iterator[Node]:
    """A change is saved on two owners. One comes back without it, beside the third, while the other is away."""
    starter, holder, third = stage.owners(stage.courier)
    with contextlib.ExitStack() as until_the_end:
        with stage.away(third, third_is):
            # The third has seen nothing later, so it cannot tell that the copy is old.
            folders.take(starter, Copy.NEW)
            receipt, payload = stage.courier.leave_receipt(size)
            stage.cluster.kill(starter)
            until_the_end.enter_context(stage.away(holder, holder_is))
            harm(stage, starter, how, payload)
        starter.start()
        _watch_it_wait(stage, starter, holder, receipt)
        yield holder


def _try_to_retire(stage: Stage, holder: Node) -> None:
    ran = stage.cluster.replace(holder)
    stage.note("only holder", code=ran.code, said=ran.out + ran.error)
    if ran.code == 0:
        outages.finish_moving(stage)


def hide_saved_change(stage: Stage) -> None:
    dice = stage.dice
    third_is, holder_is = dice.choices(WAYS_TO_BE_AWAY, k=2)
    how = dice.choice(["flip", "copy", "copy", "older copy", "wipe"])
    with only_holder_away(stage, third_is, how, holder_is, dice.choice(SIZES)) as holder:
        if dice.random() < 0.5:
            _try_to_retire(stage, holder)


def flip_last_record(stage: Stage) -> None:
    """With no other write after it, the damage looks like a torn write."""
    with stage.world.pacing.lull(), only_holder_away(stage, "dead", "flip", "frozen", 200) as holder:
        _try_to_retire(stage, holder)


def hide_revocation(stage: Stage) -> None:
    """A revocation is saved on two owners, and one comes back without it. The device then comes with a write."""
    guest = stage.guest(stage.depot, ["order"])
    stage.cluster.kill(guest.device)
    starter, holder, third = stage.owners(guest)
    with contextlib.ExitStack() as until_the_end:
        with stage.away(third, "dead"):
            folders.take(starter, Copy.NEW)
            stage.grant(guest.device, guest.space, "none")
            folders.put_back(starter, Copy.NEW)
            until_the_end.enter_context(frozen(holder))
        starter.start()
        guest.device.start()
        guest.send(guest.item("order"), SECONDS_TO_GO_WRONG * 1000 + 2000)
    stage.dismiss(guest)


def stopped_guest(stage: Stage, space: int) -> Hand:
    """One that has nothing yet."""
    device = stage.enrol(stage.guest_name(), [space])
    stage.cluster.kill(device)
    return Hand(stage.world, device, space)


def read_through(stage: Stage, node: Node, guest: Hand) -> None:
    """A stopped guest gets everything from that node alone."""
    with stage.only_through(node, guest.device):
        guest.device.start()
        guest.choose("all")
        guest.catch_up()
        listed = [item["id"] for kind in ("order", RECEIPT) for item in guest.objects(kind)[1]["objects"]]
        for object_id in stage.dice.sample(listed, min(50, len(listed))):
            guest.get(object_id)
    stage.dismiss(guest)


def ravage_node(stage: Stage) -> None:
    """More than parity mends. A wipe ends whatever is left."""
    guest = stopped_guest(stage, stage.dice.choice([0, stage.depot]))
    node = stage.owners(guest)[0]
    stage.dice.choice([stage.cluster.stop, stage.cluster.kill])(node)
    damage.ravage(stage, node)
    node.start()
    stage.cluster.await_ready([node])
    read_through(stage, node, guest)
    node.wipe()
    node.start()


def wipe_in_turn(stage: Stage) -> None:
    """Each owner loses its disk the moment that the last is ready, beginning with the two that have a payload."""
    first, second, third = stage.owners(stage.courier)
    with stage.away(third, "dead"):
        stage.courier.leave_receipt(8 << 20)
        first.wipe()
    first.start()
    for ready, node in ((first, second), (second, third)):
        stage.cluster.await_ready([ready])
        node.wipe()
        node.start()
