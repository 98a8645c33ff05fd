"""The like calls on plain SQLite, with a log and an fsync for each commit. It neither signs nor keeps history."""

import json
import os
import sqlite3
from collections.abc import Callable
from contextlib import closing
from typing import Any

from scene import MINE, PHOTO, SEARCH, Calls, new_name, one, order

INDEXES = """
    CREATE INDEX mine ON work_order (value->>'assignee', value->>'due');
    CREATE VIRTUAL TABLE work_order_search USING fts5 (id UNINDEXED, title);
    INSERT INTO work_order_search SELECT id, value->>'title' FROM work_order"""


def connect(file: str) -> sqlite3.Connection:
    connection = sqlite3.connect(file)
    connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")
    for table in ("work_order", "note", "photo"):
        connection.execute(f"CREATE TABLE IF NOT EXISTS {table} (id TEXT PRIMARY KEY, value)")
    return connection


def insert(connection: sqlite3.Connection, table: str, values: list[dict[str, Any]]) -> int:
    with connection:
        rows = [(os.urandom(32).hex(), json.dumps(value)) for value in values]
        return connection.executemany(f"INSERT INTO {table} VALUES (?, ?)", rows).rowcount


def loader(objects: int) -> Callable[[], int]:
    """It has the rows ready, and loads them in one transaction."""
    rows = [(os.urandom(32).hex(), json.dumps(order(at))) for at in range(objects)]

    def load() -> int:
        with closing(connect("plain.sqlite")) as connection, connection:
            return connection.executemany("INSERT INTO work_order VALUES (?, ?)", rows).rowcount

    return load


def calls() -> Calls:
    connection = connect("plain.sqlite")
    connection.executescript(INDEXES)

    def read(sql: str, *params: object) -> list[Any]:
        return connection.execute(sql, params).fetchall()

    def write(sql: str, *params: object) -> int:
        with connection:
            return connection.execute(sql, params).rowcount

    def open_and_get() -> int:
        with closing(sqlite3.connect("plain.sqlite")) as other:
            return len(other.execute(get, [first]).fetchall())

    [(first,)], get = read("SELECT min(id) FROM work_order"), "SELECT value FROM work_order WHERE id = ?"
    write("INSERT INTO photo VALUES ('first', ?)", PHOTO)
    edit = "UPDATE work_order SET value = json_set(value, '$.notes', ?) WHERE id = ?"
    more = "CREATE INDEX more ON work_order (value->>'title'); DROP INDEX more"
    return {
        "get": lambda: len(read(get, first)),
        "read a photo of 1 MB": lambda: int(read("SELECT value FROM photo WHERE id = 'first'") == [(PHOTO,)]),
        "list 1,000": lambda: len(read("SELECT id FROM work_order ORDER BY id LIMIT 1000")),
        "list 1,000, with values": lambda: len(read("SELECT id, value FROM work_order ORDER BY id LIMIT 1000")),
        "list all": lambda: len(read("SELECT id FROM work_order ORDER BY id")),
        "feed of all, with values": lambda: len(read("SELECT id, value FROM work_order")),
        "indexed query": lambda: len(read(MINE, "crew-7")),
        "search": lambda: len(read(SEARCH, "c7")),
        "add and drop an index": lambda: one(connection.executescript(more)),
        "make the table": lambda: one(
            connection.executescript(f"DROP INDEX mine; DROP TABLE work_order_search; {INDEXES}")
        ),
        "create": lambda: insert(connection, "note", [order(0)]),
        "edit": lambda: write(edit, new_name(), first),
        "take a photo of 1 MB": lambda: write("INSERT INTO photo VALUES (?, ?)", new_name(), PHOTO),
        "batch of 1,000": lambda: insert(connection, "note", [order(number) for number in range(1000)]),
        "open, get and close": open_and_get,
    }
