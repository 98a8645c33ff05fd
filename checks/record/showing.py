"""A part of a record, for whoever traces a broken rule."""

import json
from collections.abc import Iterator

from record import Json


def lines(entries: list[Json], start: float, end: float, device: str | None, text: str) -> Iterator[str]:
    """Requests are shown if they have the text, and their lists are cut down to the items that have it."""
    zero = min(entry["t0"] for entry in entries)
    for entry in sorted(entries, key=lambda entry: entry["t0"]):
        began, ended = entry.pop("t0") - zero, entry.pop("t1") - zero
        if ended < start or began > end or (device and entry.get("d", device) != device):
            continue
        if "st" in entry and entry["k"] not in ("select", "leave", "retry") and text not in json.dumps(entry):
            continue
        reply = entry.get("r")
        for holder in [entry, reply] if isinstance(reply, dict) else [entry]:
            for name in ("r", "objects", "changes", "rows"):
                if isinstance(holder.get(name), list):
                    holder[name] = [item for item in holder[name] if text in json.dumps(item)]
        yield f"{began:.3f}-{ended:.3f} " + json.dumps(list(entry.values()), separators=(",", ":")).replace('"', "")
