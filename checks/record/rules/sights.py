"""Every answer that says something of an object."""

from collections.abc import Iterator
from typing import NamedTuple

from record import Json
from rules.log import Log


class Sight(NamedTuple):
    entry: Json
    object_id: str
    # Empty if the device has said that there is no such object.
    item: Json


def sights_in(log: Log) -> Iterator[Sight]:
    for entry in log.of("get", "fetch", "pin", "edit", "delete", "hist", "saved", "list", "changed"):
        status, reply = entry["st"], entry["r"]
        if entry["k"] in ("list", "changed"):
            if status == 200:
                yield from (Sight(entry, item["id"], item) for item in reply["objects"] if item["heads"])
            continue
        object_id = entry["q"].get("o") or entry["q"]["items"][0]["o"]
        if status == 404 and reply["message"] == "no such object":
            yield Sight(entry, object_id, {})
        elif entry["k"] in ("get", "fetch", "pin"):
            if status == 200 and "heads" in reply:
                yield Sight(entry, object_id, reply)
            elif status == 410 and reply["error"] == "erased":
                yield Sight(entry, object_id, {"erased": True})
