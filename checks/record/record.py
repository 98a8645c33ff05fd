"""The record: one JSON object a line, which is all that the load and the rules share.

Each entry has its kind `k`, and the times `t0` and `t1` at which it began and ended. A request also has its device `d`,
the number `s` of its space, its question `q`, the HTTP status `st` (0 if no answer came) and the reply `r`.
A command has its exit `code`, which is null if it was killed.
"""

import hashlib
import json
import re
import threading
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# `cust` has names, `sign` has names and is create-only, and `read` has retention.
# A `pa` and a `pb` are always made in one batch.
TYPES = ["order", "cust", "sign", "photo", "read", "form", "memo", "pa", "pb"]
PRIVATE_TYPE = "private/pay"
# The devices that the apps use.
APPS = [f"d{number}" for number in range(6)]
# Where there are disasters, this device selects all, and so has to bring back all that it has seen.
ARCHIVE = "d4"
# The device that joins at the end, and reads all that the cluster has kept.
FRESH = "fresh"
# What an owner logs when a comparison of digests has mended what its streams left out.
MISSING_CHANGE = "a saved change was missing here"
# What a node logs at each start while it has a log that it has given up.
SET_APART = "is set apart; recovering from the peers"
FILE = "record.jsonl"
_LONG_ID = re.compile(r"(?<![0-9a-f])([0-9a-f]{12})[0-9a-f]{52}(?![0-9a-f])")


def sha(data: bytes) -> str:
    return "sha:" + hashlib.sha1(data).hexdigest()[:16]


class Record:
    def __init__(self, folder: Path) -> None:
        self._file, self._lock = (folder / FILE).open("w", buffering=1), threading.Lock()
        self._folder = str(folder)

    def add(self, kind: str, **entry: Any) -> None:
        """Ids are cut to 12 digits, and paths begin with `OUT`."""
        entry.setdefault("t1", time.time())
        entry.setdefault("t0", entry["t1"])
        line = _LONG_ID.sub(r"\1", json.dumps({"k": kind, **entry}, separators=(",", ":")))
        line = line.replace(self._folder, "OUT")
        with self._lock:
            self._file.write(line + "\n")


def read(folder: Path) -> list[Json]:
    with (folder / FILE).open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]
