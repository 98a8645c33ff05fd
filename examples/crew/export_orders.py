"""Keeps a reporting database up to date with the work orders and sign-offs of all the spaces that a device has joined.

Each page of changes goes in with its cursor, in one transaction. So the program can be killed at any point, and the
next run goes on from there.
"""

import argparse
import sqlite3
import sys
from contextlib import closing
from datetime import timedelta
from pathlib import Path

from back_office import TYPES, WAIT, join

import instep

SCHEMA = """
    CREATE TABLE IF NOT EXISTS object(space TEXT, id TEXT, type TEXT, name TEXT, value TEXT, PRIMARY KEY(space, id));
    CREATE TABLE IF NOT EXISTS progress(cursor TEXT);
"""


def apply(database: sqlite3.Connection, page: instep.FeedPage) -> None:
    """Writes a page and its cursor, and leaves the commit to the caller."""
    database.executemany("DELETE FROM object WHERE space = ?", [[space] for space in page.left])
    for item in page.items:
        if item.gone or item.deleted:
            database.execute("DELETE FROM object WHERE space = ? AND id = ?", [item.space, item.id])
        elif item.type_name in TYPES and item.state == instep.State.PRESENT:  # A pending one is listed again.
            row = [item.space, item.id, item.type_name, item.name, item.json]
            database.execute("REPLACE INTO object VALUES (?, ?, ?, ?, ?)", row)
    database.execute("REPLACE INTO progress(rowid, cursor) VALUES (1, ?)", [page.next])


def export_page(device: instep.Device, database: sqlite3.Connection, wait: timedelta) -> bool:
    """Returns whether there is more."""
    (cursor,) = database.execute("SELECT max(cursor) FROM progress").fetchone()
    with database:
        try:
            page = device.changed(cursor, values=True, timeout=wait)
        except instep.CursorExpired:
            database.execute("DELETE FROM object")
            page = device.changed(None, values=True)
        if page.next != cursor:
            apply(database, page)
    return page.more


def sync_all(device: instep.Device) -> bool:
    """Returns whether every joined space has synced. One that fails does not stop the others."""
    are_all_synced = True
    for space_id in device.spaces():
        try:
            join(device, space_id).sync(WAIT)
        except instep.InstepError as error:
            print(f"space {space_id} may be out of date: {error}", file=sys.stderr)
            are_all_synced = False
    return are_all_synced


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("device", type=Path, help="a folder made by `instep device init`")
    parser.add_argument("space", help="the name of a space to join first")
    parser.add_argument("database", type=Path, help="the SQLite file, which is made if it is missing")
    parser.add_argument("--follow", action="store_true", help="go on until Ctrl-C")
    arguments = parser.parse_args()
    try:
        with instep.Device(arguments.device) as device, closing(sqlite3.connect(arguments.database)) as database:
            database.executescript(SCHEMA)
            join(device, device.space_id(arguments.space))
            are_all_synced = sync_all(device)
            while export_page(device, database, timedelta(0)):
                pass
            while arguments.follow:
                export_page(device, database, timedelta(seconds=1))
        if not are_all_synced:
            sys.exit(1)
    except (instep.InstepError, sqlite3.Error) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        print()


if __name__ == "__main__":
    main()
