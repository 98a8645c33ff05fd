"""The calls from Python."""

# `one` takes the results of calls that have none.
# mypy: disable-error-code="func-returns-value"

from datetime import timedelta

from scene import INDEX, MINE, PAGE, PHOTO, SEARCH, TYPES, WAIT, Calls, Scene, new_name, one, order

import instep
from instep import patch


def calls(device: instep.Device, scene: Scene) -> Calls:
    space = device.space(scene.space)

    def list_all() -> int:
        page = space.list_objects("work_order", limit=PAGE)
        count = len(page.items)
        while page.next:
            page = space.list_objects("work_order", after=page.next, limit=PAGE)
            count += len(page.items)
        return count

    def feed() -> int:
        page = device.changed(None, "work_order", values=True, limit=PAGE)
        ids = {item.id for item in page.items}
        while page.more:
            page = device.changed(page.next, "work_order", values=True, limit=PAGE)
            ids.update(item.id for item in page.items)
        return len(ids)

    def read_photo() -> int:
        reader = space.open_bytes(scene.photo)
        return int(reader is not None and reader.read(0, reader.size()) == PHOTO)

    def edit() -> instep.Written:
        return space.change(scene.edited, patch({"notes": new_name()}))

    def keep(*more: list[str]) -> None:
        space.keep_table("work_order", [INDEX, *more], ["title"])

    def notes() -> list[instep.Write]:
        return [instep.Write.CREATE("note", patch(order(number))) for number in range(1000)]

    return {
        "get": lambda: len(space.get(scene.conflicted).conflicts),
        "get by name": lambda: int(space.get(space.named_id("note", "first")).name == "first"),
        "get, of 5,000 changes": lambda: int("4999" in space.get(scene.long).json),
        "entry": lambda: len(space.entry(scene.long).heads),
        "history, 1,000 changes": lambda: len(space.history(scene.long).items),
        "changes since": lambda: len(space.changes_since(scene.long, [scene.long_head]).items),
        "read a photo of 1 MB": read_photo,
        "list 1,000": lambda: len(space.list_objects("work_order").items),
        "list all": list_all,
        "list conflicts": lambda: len(space.conflicted().items),
        "changed, 1,000": lambda: len(space.changed().items),
        "feed of all, with values": feed,
        "status": lambda: one(space.status()),
        "unsaved": lambda: one(space.unsaved()),
        "refused": lambda: one(space.refused()),
        "events": lambda: one(space.events(space.event_cursor(), timedelta())),
        "indexed query": lambda: len(instep.query(space, MINE, "crew-7").rows),
        "search": lambda: len(instep.query(space, SEARCH, "c7").rows),
        "keep the same table": lambda: one(keep()),
        "add and drop an index": lambda: one(keep(["title"]), keep()),
        "make the table": lambda: one(space.drop_table("work_order"), keep()),
        "create": lambda: one(space.create("note", patch(order(0)))),
        "create with a key": lambda: one(space.create("note", patch(order(0)), new_name())),
        "put by name": lambda: one(space.put_named("note", new_name(), patch(order(0)))),
        "create and delete": lambda: one(space.delete(space.create("note", patch(order(0))).id)),
        "edit": lambda: one(edit()),
        "edit, until saved": lambda: one(space.wait_saved(edit(), WAIT)),
        "sync": lambda: one(space.sync(WAIT)),
        "fetch": lambda: len(space.fetch(scene.conflicted, WAIT).conflicts),
        "pin and unpin": lambda: one(space.fetch(scene.skipped, WAIT), space.unpin(scene.skipped)),
        "select": lambda: one(space.select([*TYPES, new_name()])),
        "pause and go on": lambda: one(device.set_pace(instep.Pace.PAUSED), device.set_pace(instep.Pace.LIVE)),
        "retry the refused": lambda: one(space.retry_refused()),
        "take a photo of 1 MB": lambda: one(space.create("photo", instep.Content.BYTES(PHOTO))),
        "batch of 1,000": lambda: len(space.batch(notes())),
    }


def open_and_get(scene: Scene) -> int:
    with instep.Device("tablet", offline=True) as device:
        return len(device.space(scene.space).get(scene.conflicted).conflicts)
