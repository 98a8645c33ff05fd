"""Random changes of the map, each with a fault and a revocation in the middle. At most one node has lost data."""

import contextlib
import time
from collections.abc import Callable, Iterator

from load.drills import folders
from load.drills.cluster import ZONES, frozen
from load.drills.folders import Copy
from load.drills.hand import RECEIPT
from load.drills.map_changes import Command, MapChanges
from load.drills.patience import PATIENCE_MS, wait_for
from load.drills.stage import Stage
from processes import Device, Node
from record import Json
from waits import aside, say

Fault = Callable[[MapChanges, Command], None]


@contextlib.contextmanager
def _down(changes: MapChanges, node: Node) -> Iterator[None]:
    """Alone, or in a power cut."""
    nodes = changes.dice.choice([[node], changes.awake()])
    changes.cluster.kill(*nodes)
    yield
    for it in nodes:
        it.start()


def _kill_some(changes: MapChanges, command: Command) -> None:
    for _ in range(3):
        changes.cluster.bounce(*changes.victims(4), seconds=changes.dice.random())
    changes.end_or_repeat(command)


def _kill_all(changes: MapChanges, command: Command) -> None:
    for _ in range(2):
        changes.await_a_moment()
        changes.cluster.bounce(*changes.awake(), seconds=changes.dice.random())
    changes.end_or_repeat(command)


def _pause_some(changes: MapChanges, command: Command) -> None:
    for _ in range(2):
        with frozen(*changes.victims(3)):
            time.sleep(changes.dice.uniform(0, 6))
    changes.end_or_repeat(command)


def _wipe(changes: MapChanges, command: Command) -> None:
    (node,) = changes.victims(1)
    with _down(changes, node):
        node.wipe()
    changes.end_or_repeat(command)


def _put_back(changes: MapChanges, command: Command) -> None:
    changes.await_a_moment()
    node = changes.dice.choice([it for it in changes.awake() if folders.path_of(it, Copy.OLD).exists()])
    with _down(changes, node):
        changes.dice.choice([folders.put_back, folders.roll_back])(node, Copy.OLD)
    changes.end_or_repeat(command)


def _lose_a_zone(changes: MapChanges, command: Command) -> None:
    changes.await_a_moment()
    zone, filed = changes.dice.choice(ZONES), changes.cluster.filed()
    lost = [node for node in changes.awake() if filed.get(node.index, {}).get("zone") == zone]
    changes.cluster.bounce(*lost, seconds=changes.dice.uniform(0, 10))
    changes.end_or_repeat(command)


def _kill_the_command(changes: MapChanges, command: Command) -> None:
    for _ in range(3):
        changes.linger(0.8)
        command.process.kill()
        changes.end(command, may_fail=True)
        command = changes.begin(command.words)
    changes.end(command)


def _abort(changes: MapChanges, command: Command, victims: int = 0) -> None:
    changes.linger(1.5)
    abort = changes.begin(changes.cluster.words("abort"))
    if victims:
        changes.linger(0.3)
        changes.cluster.bounce(*changes.dice.sample(changes.awake(), victims), seconds=changes.dice.random())
    changes.end(abort, may_fail=True)
    changes.end(command, may_fail=True)


def _abort_and_kill(changes: MapChanges, command: Command) -> None:
    _abort(changes, command, victims=3)


def _rival(changes: MapChanges, command: Command) -> None:
    changes.end(changes.begin(changes.choose()), may_fail=True)
    changes.end(command, may_fail=True)


def _sleep_through(changes: MapChanges, command: Command) -> None:
    """A node that stays is killed or frozen during one change, and misses four more."""
    named = {str(word).partition("=")[0] for word in command.words}
    node = changes.dice.choice([it for it in changes.awake() if str(it.index) not in named])
    changes.await_a_moment()
    changes.sleeper = node
    with changes.stage.away(node, changes.dice.choice(["dead", "frozen"])):
        changes.end(command, may_fail=True)
        for _ in range(4):
            changes.end(changes.begin(changes.choose()))
            changes.scrap_the_leavers()
    changes.sleeper = None


FAULTS: list[Fault] = [_kill_some, _kill_all, _pause_some, _wipe, _put_back, _lose_a_zone]
FAULTS += [_kill_the_command, _abort, _abort_and_kill, _rival, _sleep_through]


def _revoke_everywhere(stage: Stage, device: Device, delay: float) -> None:
    time.sleep(delay)
    began, cluster = time.time(), stage.cluster
    wait_for(f"{device.name} is revoked", lambda: cluster.attempt(*cluster.words("revoke", device.id)).code == 0)
    rights: Json = {"role": "none", "write": [], "create": [], "by_own_admin": False}
    for space in stage.every_space:
        stage.note("grant", t0=began, d=device.name, s=space, code=0, **rights)


def _play_round(changes: MapChanges, fault: Fault) -> None:
    stage = changes.stage
    guest = stage.enrol(stage.guest_name(), stage.every_space)
    hands = stage.hands(guest, stage.every_space, ["order"])
    say("  ", fault.__name__.lstrip("_"))
    with stage.span("fault", what=fault.__name__, who=[]):
        command = changes.begin(changes.choose())
        revoking = aside(_revoke_everywhere, stage, guest, stage.dice.uniform(0, 2))
        fault(changes, command)
        changes.settle()
    revoking.result()
    for hand in hands:
        hand.send(hand.item("order"), PATIENCE_MS, must="be refused")
        hand.objects(RECEIPT)
    stage.dismiss(*hands)
    guest.wipe()


def map_storm(stage: Stage) -> None:
    """Begins changes for `--seconds`. One device sleeps through them all."""
    changes, first_addresses = MapChanges(stage), {node.address for node in stage.nodes}
    sleeper = stage.enrol(stage.guest_name(), stage.every_space)
    hands = stage.hands(sleeper, stage.every_space, [])
    stage.cluster.stop(sleeper)
    changes.settle()
    end, deck = time.monotonic() + stage.world.options.seconds, list[Fault]()
    while time.monotonic() < end:
        deck = deck or stage.dice.sample(FAULTS, len(FAULTS))
        _play_round(changes, deck.pop())
    if first_addresses & {node.address for node in stage.nodes}:
        sleeper.start()
        stage.world.crew.append(sleeper)
        for hand in hands:
            hand.choose("all")
            hand.catch_up()
            hand.objects(RECEIPT)
