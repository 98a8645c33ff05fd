"""Writes that are hard to get right: batches cut short, refused backlogs, and objects with many heads."""

import contextlib
import itertools
import json
import time
from collections.abc import Iterator

from load.drills.hand import JOURNAL, Hand
from load.drills.patience import PATIENCE
from load.drills.stage import THIN_KBIT, Stage
from waits import aside

BATCH_SIZES = [300, 1000, 1000, 3000, 10_000]
MANY_TYPES = ["order", "cust", "photo", "read", "form", "memo"]


def _edit_all(guest: Hand, targets: list[str]) -> None:
    guest.send_all([guest.item(JOURNAL, object_id=target) for target in targets])


def interrupt_batch(stage: Stage) -> None:
    """A photo and a tick on a checklist, and a new sign-off. The tablet goes off as soon as anything is saved."""
    guest, (checklist,) = stage.author(1)
    photo = guest.item(JOURNAL, stage.dice.choice([3 << 20, 8 << 20]), checklist)
    guest.send_all([photo, guest.item(JOURNAL, object_id=checklist), guest.item(JOURNAL)])
    end = time.monotonic() + stage.dice.choice([0.01, 0.05, PATIENCE, PATIENCE])
    while time.monotonic() < end and guest.state()["unsaved"] == 3:
        pass
    with stage.device_down(guest.device):
        for _ in range(2):
            stage.courier.catch_up()
            stage.note("look", d="prober", s=guest.space, objects=stage.courier.objects(JOURNAL)[1]["objects"])
    stage.dismiss(guest)


def _look(stage: Stage, clerk: Hand) -> None:
    with stage.offline(clerk.device):
        objects = json.loads(clerk.command("ls", "--type", JOURNAL).stdout)["objects"]
        for item in objects:
            if item["state"] == "pending":
                item["held_heads"] = json.loads(clerk.command("get", item["id"]).stdout or "{}").get("held_heads", [])
    stage.note("look", d=clerk.device.name, s=clerk.space, objects=objects)


def sync_beside_batches(stage: Stage) -> None:
    """A device that runs only for the length of a `sync` shows what that ended on."""
    guest, targets = stage.author(20)
    clerk = stage.guest(guest.space, stage.dice.choice([[], [JOURNAL], [JOURNAL]]))
    stage.cluster.stop(clerk.device)

    def write(sizes: list[int]) -> None:
        for size in sizes:
            edited = itertools.islice(itertools.cycle(guest.dice.sample(targets, len(targets))), size)
            items = [guest.item(JOURNAL, object_id=target) for target in edited]
            if size <= len(targets):
                items[0] = guest.item(JOURNAL, 1 << 20, items[0]["o"])
            guest.send_all(items)
            guest.catch_up()

    writing = aside(write, [stage.dice.choice(BATCH_SIZES), *[100, 3, 3] * 8])
    while not writing.done():
        if clerk.command("sync").returncode == 0:
            _look(stage, clerk)
    writing.result()
    stage.dismiss(guest)


def write_many_types(stage: Stage) -> None:
    """Batches so long and so mixed that a node indexes each on several threads. One node is killed meanwhile."""
    guest, kinds, node = stage.guest(stage.depot, MANY_TYPES), MANY_TYPES * 8, stage.any_node()
    targets = list(zip(kinds, guest.send_all([guest.item(kind) for kind in kinds]), strict=True))
    guest.catch_up()
    for then in (node.kill, node.start, guest.catch_up):
        guest.send_all([guest.item(kind, object_id=it) for kind, it in stage.dice.choices(targets, k=600)])
        stage.linger(0.1)
        then()
    stage.dismiss(guest)


def flap_thin_link(stage: Stage) -> None:
    """A device catches up in many short spells, each on another node, while the objects go on changing."""
    (guest, targets), dice = stage.author(800), stage.dice
    reader = stage.guest(guest.space, dice.choice([[], [JOURNAL]]) if dice.random() < 0.7 else [])
    link = stage.link_of(reader.device)
    with stage.device_down(reader.device):
        _edit_all(guest, targets + targets[:200])
        guest.catch_up()
        link.shape(THIN_KBIT)
    with stage.world.pacing.lull():
        for spell in range(16):
            with stage.only_through(stage.any_node(), reader.device):
                if dice.random() < 0.2:
                    with stage.device_down(reader.device):
                        pass
                if spell == 0 or dice.random() < 0.1:
                    reader.choose(dice.choice([[], [JOURNAL]]))
                _edit_all(guest, dice.sample(targets, 20))
                reader.sync(dice.randrange(200, 1200))
                reader.objects(JOURNAL)
                for target in dice.sample(targets, 20):
                    reader.get(target)
    link.shape(0)
    for hand in (guest, reader):
        hand.catch_up()
        hand.objects(JOURNAL)
        stage.dismiss(hand)


def refuse_backlog(stage: Stage) -> Hand:
    """Three offline edits to each of some objects, by a device that is revoked meanwhile."""
    guest, targets = stage.author(30)
    with stage.offline(guest.device):
        with stage.device_down(guest.device):
            stage.grant(guest.device, guest.space, "none")
        for target in targets * 3:
            guest.send(guest.item(JOURNAL, object_id=target))
        guest.send_all([guest.item(JOURNAL) for _ in range(3)])
    guest.await_verdicts()
    guest.read_refused()
    return guest


def retry(stage: Stage, guest: Hand) -> None:
    with stage.device_down(guest.device):
        pass
    guest.read_refused(will_be_retried=True)
    stage.grant(guest.device, guest.space)
    guest.insist("retry", "POST", "/refused/retry")
    stage.dismiss(guest)


def retry_refused(stage: Stage) -> None:
    retry(stage, refuse_backlog(stage))


@contextlib.contextmanager
def many_heads(stage: Stage) -> Iterator[None]:
    """Two objects get 300 concurrent edits each. After the block, an edit follows those, naming them or not."""
    guest, targets = stage.author(2)

    def edit(target: str, parents: list[str]) -> None:
        guest.send(guest.item(JOURNAL, object_id=target) | ({"parents": parents} if parents else {}))

    for target in targets:
        first = guest.get(target)[1]["held_heads"]
        for _ in range(300):
            edit(target, first)
    yield
    for target, names_them in zip(targets, (False, True), strict=True):
        heads = guest.get(target)[1]["held_heads"]
        edit(target, heads if names_them else [])
    stage.dismiss(guest)


def join_many_heads(stage: Stage) -> None:
    with many_heads(stage):
        stage.linger(0.5)
