"""Promises about what one device shows over time. Its calls in a space never overlap."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from history import History, shown
from record import Entry


@dataclass
class Selection:
    types: list[str] | str = field(default_factory=list)
    pins: set[str] = field(default_factory=set)

    def has(self, kind: str) -> bool:
        return self.types == "all" or kind in self.types


def calls(history: History, who: str) -> Iterator[tuple[Entry, Selection]]:
    """Each of a device's entries, with the selection and pins in force at its end."""
    selection = Selection()
    for entry in history.entries:
        if entry.who != who or entry.op == "event":
            continue
        if entry.ok and entry.op == "select":
            selection.types = entry.asked["types"]
        elif entry.ok and entry.op == "pin":
            selection.pins.add(entry.asked["object"])
        elif entry.ok and entry.op == "unpin":
            selection.pins.discard(entry.asked["object"])
        yield entry, selection


class Floor:
    """The changes that a device has to show from now on."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.bits: dict[str, int] = defaultdict(int)

    def add(self, target: str, changes: list[str]) -> None:
        self.bits[target] |= self.history.past(changes)

    def breaches(self, entry: Entry, key: str = "heads") -> Iterator[str]:
        items = shown(entry)
        for item in items:
            if key in item and (lacking := self.bits.get(item["id"], 0) & ~self.history.past(item[key])):
                yield f"{key} of {item['id']} lack {self.history.names(item['id'], lacking)[:3]} in {entry}"
        if entry.op == "read" and entry.status in (404, 409) and self.bits.get(entry.asked["object"]):
            yield f"the object is missing in {entry}"
        if entry.op == "list" and entry.ok:
            for target in self.bits.keys() - {item["id"] for item in items}:
                if entry.asked["type"] in (None, self.history.types.get(target)):
                    yield f"{target} is missing from {entry}"


def heads_never_go_backwards(history: History) -> Iterator[str]:
    """Kills and upgrades included."""
    for who in history.members():
        floor = Floor(history)
        for entry, _ in calls(history, who):
            yield from floor.breaches(entry)
            for item in shown(entry):
                floor.add(item["id"], item["heads"])


def own_writes_are_always_shown(history: History) -> Iterator[str]:
    for who in history.members():
        floor = Floor(history)
        for entry, _ in calls(history, who):
            yield from floor.breaches(entry)
            if entry.op == "write" and entry.ok:
                floor.add(entry.answer["id"], [entry.answer["change"]])


def saved_by(history: History) -> list[tuple[float, str]]:
    """For each change, when the product first said or implied that it or its batch was saved; latest first."""
    times: dict[str, float] = {}
    unsynced: dict[str, list[str]] = defaultdict(list)
    for entry in sorted(history.entries, key=lambda entry: entry.end):
        saved = [head for item in shown(entry) for head in item["heads"] if not history.is_by(head, entry.who)]
        if entry.op == "write" and entry.ok:
            (saved if entry.answer["saved"] else unsynced[entry.who]).append(entry.answer["change"])
        elif entry.op == "sync" and entry.ok and entry.who not in history.revoked:
            saved = unsynced.pop(entry.who, [])
        elif entry.op == "event" and entry.answer["event"] == "saved":
            saved = [entry.answer["change"]]
        for change in saved:
            times.setdefault(change, entry.end)
    for batch in history.batches.values():
        if known := [times[change] for change in batch if change in times]:
            times.update(dict.fromkeys(filter(None, batch), min(known)))
    return sorted(((time, change) for change, time in times.items() if change in history.changes), reverse=True)


def sync_is_a_barrier(history: History) -> Iterator[str]:
    """For heads, and for the content of types that have stayed selected. Restarts undo neither."""
    all_saved = saved_by(history)
    for who in history.members():
        saved, floor = list(all_saved), Floor(history)
        synced: set[str] = set()
        for entry, selection in calls(history, who):
            if entry.op == "sync" and entry.ok:
                synced = set(history.types.values())
                while saved and saved[-1][0] < entry.start:
                    change = saved.pop()[1]
                    floor.add(history.changes[change].object, [change])
            synced = set(filter(selection.has, synced))
            yield from floor.breaches(entry)
            if entry.op == "read" and entry.ok and entry.answer["type"] in synced:
                yield from floor.breaches(entry, "held_heads")


def an_edit_follows_what_was_held(history: History) -> Iterator[str]:
    """So it wins over all of that. An edit of what the device knows to be deleted is an error."""
    for who in history.grants:
        for (before, _), (entry, _) in pairwise(calls(history, who)):
            is_edit = entry.op == "write" and entry.asked["payload"] and entry.start > history.upgraded
            if not (is_edit and before.op == "read" and before.ok and before.answer["id"] == entry.asked.get("object")):
                continue
            if entry.ok and before.answer["deleted"]:
                yield f"{entry} was accepted after {before}"
            followed = history.past(entry.asked.get("parents") or before.answer["held_heads"])
            if entry.ok and entry.answer["change"] in history.changes:
                if missed := followed & ~history.past([entry.answer["change"]]):
                    yield f"{entry} does not follow {history.names(entry.answer['id'], missed)[:3]}"


def states_follow_the_selection(history: History) -> Iterator[str]:
    for who in history.members():
        for entry, selection in calls(history, who):
            for item in shown(entry):
                wanted = selection.has(item["type"]) or item["id"] in selection.pins
                if item["state"] not in (("present", "pending") if wanted else ("skipped",)):
                    yield f"{item} does not fit {selection} in {entry}"


def forbidden_writes_are_refused(history: History) -> Iterator[str]:
    for who, grant in history.grants.items():
        for entry, selection in calls(history, who):
            if entry.op != "write":
                continue
            kinds = entry.asked.get("types", [entry.asked["type"]])
            allowed = all(map(selection.has, kinds)) and grant["role"] != "reader"
            if entry.ok and not allowed:
                yield f"a {grant['role']} with {selection} wrote {entry}"
            if entry.status == 403 and allowed and who not in history.revoked:
                yield f"a writer with {selection} was refused {entry}"


def no_tree_is_partial(history: History) -> Iterator[str]:
    for who in history.members():
        restarts = history.of("restart", who)
        before: Entry | None = None
        for entry, selection in calls(history, who):
            if entry.op == "read" and entry.ok:
                if entry.answer["state"] == "present" and entry.answer["held_heads"] != entry.answer["heads"]:
                    yield f"present, but not held up to its heads: {entry}"
                if history.past(entry.answer["held_heads"]) & ~history.past(entry.answer["heads"]):
                    yield f"it holds a change that its heads do not cover: {entry}"
            elif entry.op == "history" and entry.ok:
                yield from _gaps(history, entry)
            undisturbed = before and not any(r.start < entry.end and r.end > before.start for r in restarts)
            if before and undisturbed and entry.status and before.asked.get("object") == entry.asked.get("object"):
                yield from _unreadable(history, selection, before, entry)
            before = entry


def _gaps(history: History, entry: Entry) -> Iterator[str]:
    seen: set[str] = set()
    for change in entry.answer:
        final = history.changes.get(change["id"])
        is_root = change["id"] == entry.asked["object"]
        if is_root == bool(change["parents"]) or change["id"] in seen or not seen.issuperset(change["parents"]):
            yield f"{change} is out of place in {entry}"
        elif not final or (final.parents, final.author) != (change["parents"], change["author"]):
            yield f"{change} is {final} in the cluster: {entry}"
        seen.add(change["id"])


def _unreadable(history: History, selection: Selection, before: Entry, entry: Entry) -> Iterator[str]:
    if before.ok and (before.op, entry.op) == ("read", "history") and before.answer["state"] != "skipped":
        listed = {change["id"] for change in entry.answer} if entry.ok else set()
        if not listed.issuperset(before.answer["held_heads"]):
            yield f"{entry} lacks the held heads of {before}"
    if before.ok and (before.op, entry.op) == ("history", "payload") and not entry.ok:
        # A device's own write to an object that it has since skipped is let go at the moment that it is saved.
        target, change = entry.asked["object"], entry.asked["change"]
        wanted = selection.has(history.types.get(target, "")) or target in selection.pins
        has_own = any(history.is_by(listed["id"], entry.who) for listed in before.answer)
        if wanted or not has_own or entry.status != 409 or change not in history.changes:
            yield f"a change in the history has no payload: {entry}"
