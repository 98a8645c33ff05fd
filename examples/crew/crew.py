"""A crew's work-order list. It works offline, and keeps photos off the tablet until one is asked for.

A work order is {"title": ..., "done": ..., "photos": {photo id: file name}}. The photos are a map because a merge
patch replaces a list whole: this way two people can attach one at the same time, and both stay.
"""

import argparse
import cmd
import json
import sys
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

import instep

WAIT = timedelta(seconds=30)


# Any writer can have put anything in a field, so the query makes sure of each one's type.
ORDERS = """
    SELECT id, held_heads, conflicted, unsaved, CAST(ifnull(value->>'title', '') AS TEXT), value->'done' IS 'true',
        iif(json_type(value, '$.photos') = 'object', value->'photos', '{}'),
        (SELECT group_concat(value->>'by', ', ') FROM sign_off WHERE value->>'order' = +work_order.id)
    FROM work_order
"""
MATCHING = """WHERE id IN (SELECT id FROM work_order_search(replace(printf('"%w"*', ?), ' ', '"* "')))"""
ONE_SCREEN = " ORDER BY value->>'title' LIMIT 50"


@dataclass
class Order:
    """A work order as it was shown."""

    id: str
    heads: list[str]
    conflicted: bool
    unsaved: bool
    title: str
    done: bool
    photos: list[str]
    signed_by: str | None


def read_order(row: list[Any]) -> Order:
    """Takes a row of ORDERS."""
    order, heads, conflicted, unsaved, title, done, photos, signed_by = row
    names = json.loads(photos)
    in_order = sorted(names, key=lambda photo: str(names[photo]))
    return Order(order, json.loads(heads), conflicted, unsaved, title, done, in_order, signed_by)


def is_here(space: instep.Space, photo: str) -> bool:
    """Asks the photo's stub, which needs neither the network nor the photo."""
    try:
        return space.entry(photo).state == instep.State.PRESENT
    except instep.Invalid:
        return False  # It is no id.
    except (instep.NotFound, instep.NotHeld):
        return False  # Stubs of skipped types come on a slower beat than the order that names them.


def describe_photos(space: instep.Space, photos: list[str]) -> str:
    """Returns, for instance, " (3 photos, not on this tablet)"."""
    if not photos:
        return ""
    away = sum(not is_here(space, photo) for photo in photos)
    where = "" if away == 0 else ", not on this tablet" if away == len(photos) else f", {away} not on this tablet"
    return f" ({len(photos)} photo{'s' if len(photos) > 1 else ''}{where})"


def position(number: str, count: int, what: str) -> int:
    """Turns a number that was typed into an index."""
    if not (number.isdecimal() and 1 <= int(number) <= count):
        raise ValueError(f"there is no {what} {number}")
    return int(number) - 1


class Crew(cmd.Cmd):
    """The commands. The list is shown again after each, while the device syncs in the background."""

    prompt = "crew> " if sys.stdin.isatty() else ""

    def __init__(self, space: instep.Space) -> None:
        super().__init__()
        self.space = space
        self.shown: list[Order] = []
        self.proposed: list[instep.Proposal] = []
        self.sought = ""
        space.keep_table("work_order", indexes=[["title"]], search=["title"])
        space.keep_table("sign_off", indexes=[["order"]])

    def do_add(self, title: str) -> None:
        """add TITLE: starts a work order."""
        self.space.create("work_order", instep.patch({"title": title, "done": False}))

    def do_done(self, number: str) -> None:
        """done ORDER: ticks off a work order."""
        order = self.order(number)
        self.space.change(order.id, instep.patch({"done": True}), parents=order.heads)

    def do_title(self, line: str) -> None:
        """title ORDER TITLE: renames a work order, which also settles a conflict over its title."""
        number, _, title = line.partition(" ")
        order = self.order(number)
        self.space.change(order.id, instep.patch({"title": title}), parents=order.heads)

    def do_attach(self, line: str) -> None:
        """attach ORDER FILE: adds a photo. A tablet keeps it only until it is saved."""
        number, _, path = line.partition(" ")
        order = self.order(number)
        photo = self.space.create("photo", instep.Content.FILE(path))
        self.space.change(order.id, instep.patch({"photos": {photo.id: Path(path).name}}))

    def do_photo(self, line: str) -> None:
        """photo ORDER PHOTO FILE: fetches one photo, keeps it on the tablet, and writes it to FILE."""
        if len(words := line.split(maxsplit=2)) != 3:
            raise ValueError("type: photo ORDER PHOTO FILE")
        photos = self.order(words[0]).photos
        photo = photos[position(words[1], len(photos), "photo")]
        self.space.fetch(photo, WAIT)
        if (pixels := self.space.open_bytes(photo)) is None:
            raise ValueError("that photo has no picture")
        pixels.save_to(words[2])

    def do_sign(self, line: str) -> None:
        """sign ORDER NAME: signs a work order off. With a create-only grant, no tablet can change that afterwards."""
        number, _, name = line.partition(" ")
        if not name:
            raise ValueError("type: sign ORDER NAME")
        order = self.order(number)
        self.space.create("sign_off", instep.patch({"order": order.id, "heads": order.heads, "by": name}))

    def do_share(self, path: str) -> None:
        """share FILE: shows the unsaved orders and photos to the crew, through the site's box and in FILE."""
        Path(path).write_bytes(self.space.share(["work_order", "photo"]))

    def do_receive(self, path: str) -> None:
        """receive FILE: takes in what a colleague has shared."""
        self.space.receive(Path(path).read_bytes())

    def do_countersign(self, line: str) -> None:
        """countersign PROPOSAL NAME: signs off a colleague's work just as it was shown, before it is saved."""
        number, _, name = line.partition(" ")
        if not name:
            raise ValueError("type: countersign PROPOSAL NAME")
        seen = self.proposed[position(number, len(self.proposed), "proposal")]
        self.space.countersign("sign_off", [seen], json.dumps({"order": seen.id, "by": name}))

    def do_find(self, words: str) -> None:
        """find WORDS: lists only the orders with those words in their title. Without words, it lists all again."""
        self.sought = words

    def do_watch(self, _: str) -> None:
        """watch: shows the list again whenever it changes, until Ctrl-C."""
        shown = None
        with suppress(KeyboardInterrupt):
            while True:
                # Ctrl-C takes effect between calls, so each waits only for a second.
                if (found := self.query(after=shown)).next != shown:
                    self.show(found)
                    shown = found.next

    def do_sync(self, _: str) -> None:
        """sync: waits until the tablet has everything, and its own work is saved."""
        self.space.sync(WAIT)

    def do_quit(self, _: str) -> bool:
        """quit: leaves. Unsaved work is sent the next time."""
        return True

    def order(self, number: str) -> Order:
        """Returns the order that was last shown with this number."""
        return self.shown[position(number, len(self.shown), "order")]

    def query(self, after: str | None = None) -> instep.Rows:
        """Reads the list. Given an earlier result's `next`, it first waits for a change."""
        condition, words = (MATCHING, [self.sought]) if self.sought else ("", [])
        sql = ORDERS + condition + ONE_SCREEN
        return instep.query(self.space, sql, *words, after=after, timeout=timedelta(seconds=1))

    def show(self, found: instep.Rows) -> None:
        """Prints the list and how the tablet stands. A star marks an order with a write that is not saved yet."""
        self.shown = [read_order(row) for row in found.rows]
        for number, order in enumerate(self.shown, 1):
            notes = describe_photos(self.space, order.photos)
            notes += (f", signed off by {order.signed_by}" if order.signed_by else "") + (" *" if order.unsaved else "")
            print(f"{number:3}. [{'x' if order.done else ' '}] {order.title}{notes}")
            for conflict in self.space.get(order.id).conflicts if order.conflicted else []:
                print(f"     conflict in {conflict.path}: {' or '.join(side.json for side in conflict.values)}")
        self.proposed = self.space.proposals("work_order")
        for number, proposal in enumerate(self.proposed, 1):
            print(f"proposal {number}, by {proposal.author[:8]}: {proposal.json or 'follows work that is not here'}")
        status = self.space.status()
        link = "in step" if status.in_step else "syncing" if status.connected else "offline"
        counts = {"unsaved": status.unsaved, "pending": status.pending, "refused": status.refused}
        print(", ".join([f"-- {link}", *(f"{count} {what}" for what, count in counts.items() if count)]), flush=True)

    def preloop(self) -> None:
        self.show(self.query())

    def emptyline(self) -> bool:
        return False

    def onecmd(self, line: str) -> bool:
        try:
            if line == "EOF" or super().onecmd(line):
                return True
        except (instep.InstepError, OSError, ValueError) as error:
            print(error)
        self.show(self.query())
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description="A crew's work-order list. Type help for its commands.")
    parser.add_argument("device", help="a folder made by `instep device init`")
    parser.add_argument("space", help="the space's name")
    parser.add_argument("--office", action="store_true", help="keep every type, photos included")
    parser.add_argument("--offline", action="store_true", help="act as if there were no network")
    arguments = parser.parse_args()
    types, on_demand = (None, []) if arguments.office else (["work_order", "sign_off"], ["photo"])
    try:
        with instep.Device(arguments.device, offline=arguments.offline) as device:
            Crew(device.join(device.space_id(arguments.space), types, on_demand)).cmdloop()
    except instep.InstepError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        print()


if __name__ == "__main__":
    main()
