"""The load in the spaces without apps. One device saves all the time, and another has to see that after a `sync`."""

from functools import partial
from random import Random

from load.drills.hand import RECEIPT, Hand
from load.drills.stage import Stage

PAUSE_SECONDS = 0.25
OBJECT_BYTES = 15_000


def _fill(writer: Hand, size: int) -> None:
    count = size // OBJECT_BYTES
    for done in range(0, count, 200):
        writer.send_all([writer.item("order", OBJECT_BYTES) for _ in range(min(200, count - done))])
        writer.catch_up()


def _save(writer: Hand, dice: Random) -> None:
    if dice.random() < 0.5:
        writer.hearsay.add("order", writer.save(writer.item("order"))["id"])
    else:
        writer.save(writer.item(RECEIPT, dice.choice([40, 3000, 3000, 40_000])))


def _read(readers: list[Hand], dice: Random) -> None:
    reader = dice.choice(readers)
    last = reader.hearsay.ids["order"][-1:]
    reader.catch_up()
    for object_id in last:
        reader.get(object_id)
    if dice.random() < 0.3:
        reader.objects(RECEIPT)


def start(stage: Stage) -> None:
    writers = stage.join_crew("writer", ["order"])[stage.depot :]
    readers = [Hand(stage.world, stage.office, writer.space) for writer in writers]
    for rank, writer in enumerate(writers, 1):
        if stage.world.is_limited(writer.device):
            writer.choose(["order", RECEIPT])
        else:
            writer.choose(["order"], on_demand=[RECEIPT])
        _fill(writer, stage.world.options.largest_mb * 10**6 // rank)
    for writer in writers:
        stage.world.pacing.repeat(partial(_save, writer), PAUSE_SECONDS * (2 if len(writers) > 8 else 1))
    stage.world.pacing.repeat(partial(_read, readers), PAUSE_SECONDS)
