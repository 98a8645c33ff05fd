"""A crew's work-order list. It works offline, and keeps photos off the tablet until one is asked for.

A work order is {"title": ..., "done": ..., "photos": {photo id: file name}}. The photos are a map because a merge
patch replaces a list whole: this way two people can attach one at the same time, and both stay.
"""

import argparse
import cmd
import json
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

import instep

WAIT = timedelta(seconds=30)


@dataclass(order=True)
class Order:
    """A work order as it was shown."""

    title: str
    id: str
    heads: list[str]
    done: bool
    photos: list[str]
    conflicts: list[instep.Conflict] = field(compare=False)


def read_orders(space: instep.Space) -> Iterator[Order]:
    """Yields the work orders that have content here, be it an older version."""
    after = None
    while True:
        page = space.list_objects(type_name="work_order", after=after)
        for view in (space.get(entry.id) for entry in page.items):
            if isinstance(value := json.loads(view.json), dict):
                # Any writer can have put anything there.
                photos = value["photos"] if isinstance(value.get("photos"), dict) else {}
                title, done = str(value.get("title", "")), bool(value.get("done"))
                in_order = sorted(photos, key=lambda photo: str(photos[photo]))
                yield Order(title, view.entry.id, view.entry.held_heads, done, in_order, view.conflicts)
        if (after := page.next) is None:
            return


def unsaved_objects(space: instep.Space) -> Iterator[str]:
    """Yields the objects with a write that has not reached the cluster, which the list marks with a star."""
    page = space.unsaved()
    while True:
        yield from (change.id for change in page.items)
        if page.next is None:
            return
        page = space.unsaved(page.next)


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
        """attach ORDER FILE: adds a photo. Only the office keeps photos, so only it can."""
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

    def do_sync(self, _: str) -> None:
        """sync: waits until the tablet has everything, and its own work is saved."""
        self.space.sync(WAIT)

    def do_quit(self, _: str) -> bool:
        """quit: leaves. Unsaved work is sent the next time."""
        return True

    def order(self, number: str) -> Order:
        """Returns the order that was last shown with this number."""
        return self.shown[position(number, len(self.shown), "order")]

    def show(self) -> None:
        """Prints the list and how the tablet stands."""
        self.shown = sorted(read_orders(self.space))
        unsaved = set(unsaved_objects(self.space))
        for number, order in enumerate(self.shown, 1):
            notes = describe_photos(self.space, order.photos) + (" *" if order.id in unsaved else "")
            print(f"{number:3}. [{'x' if order.done else ' '}] {order.title}{notes}")
            for conflict in order.conflicts:
                print(f"     conflict in {conflict.path}: {' or '.join(side.json for side in conflict.values)}")
        status = self.space.status()
        link = "in step" if status.in_step else "syncing" if status.connected else "offline"
        counts = {"unsaved": status.unsaved, "pending": status.pending, "refused": status.refused}
        print(", ".join([f"-- {link}", *(f"{count} {what}" for what, count in counts.items() if count)]))

    def preloop(self) -> None:
        self.show()

    def emptyline(self) -> bool:
        return False

    def onecmd(self, line: str) -> bool:
        try:
            if line == "EOF" or super().onecmd(line):
                return True
        except (instep.InstepError, ValueError) as error:
            print(error)
        self.show()
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description="A crew's work-order list. Type help for its commands.")
    parser.add_argument("device", help="a folder made by `instep device init`")
    parser.add_argument("space", help="the space's name")
    parser.add_argument("--office", action="store_true", help="keep every type, photos included")
    parser.add_argument("--offline", action="store_true", help="act as if there were no network")
    arguments = parser.parse_args()
    try:
        device = instep.Device(arguments.device, offline=arguments.offline)
    except instep.InstepError as error:
        sys.exit(str(error))
    try:
        Crew(device.join(device.space_id(arguments.space), None if arguments.office else ["work_order"])).cmdloop()
    except KeyboardInterrupt:
        print()
    finally:
        device.shutdown()


if __name__ == "__main__":
    main()
