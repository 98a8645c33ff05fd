"""An object's value and conflicts at given heads, as docs/internals/values.md defines them."""

import heapq
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from record import Json
from rules.changes import Changes


class State(NamedTuple):
    value: Any
    is_deleted: bool
    # The sides of each conflict. Those in the nested field `n` are left out.
    conflicts: dict[str, list[str]]
    # What the puts alone give.
    row: Json


def merge(value: Any, patch: Any) -> Any:
    """RFC 7396."""
    if not isinstance(patch, dict):
        return patch
    value = dict(value) if isinstance(value, dict) else {}
    for field, part in patch.items():
        if part is None:
            value.pop(field, None)
        else:
            value[field] = merge(value.get(field), part)
    return value


def _is_of_empty_put(operation: str | None) -> bool:
    return operation is not None and int(operation, 16).bit_length() == 62


class _History:
    def __init__(self, changes: Changes, object_id: str, ids: list[str], rows: dict[str, Json], is_named: bool) -> None:
        """`rows` remembers the row of each put."""
        self._rows = rows
        self._changes, self._root, self._ids, self._is_named = changes, object_id, ids, is_named
        self._first_puts = {it for it in ids if is_named and changes.all[it].parents == (object_id,)}
        # For each twin that is a repeat, its original.
        self._originals: dict[str, str] = {}
        earliest: dict[str, str] = {}
        for change in sorted(ids, key=lambda it: (changes.all[it].time_ms, it)):
            if (operation := changes.all[change].operation) and earliest.setdefault(operation, change) != change:
                self._originals[change] = earliest[operation]

    def _in_order(self) -> Iterator[str]:
        followers, waits = defaultdict(list), {}
        for change in self._ids:
            before = {*self._changes.all[change].parents, self._originals.get(change, change)} - {change}
            waits[change] = len(before)
            for earlier in before:
                followers[earlier].append(change)
        ready = [(False, self._root)]
        while ready:
            yield (change := heapq.heappop(ready)[1])
            for later in followers[change]:
                waits[later] -= 1
                if not waits[later]:
                    heapq.heappush(ready, (later not in self._originals and later not in self._first_puts, later))

    def _is_put(self, change: str) -> bool:
        facts = self._changes.all[change]
        has_row = facts.kind == "patch" and facts.size and "w" not in self._changes.payload[change]
        return self._is_named and bool(has_row or _is_of_empty_put(facts.operation))

    def row(self) -> Json:
        """What the puts alone give."""
        row: Json = {}
        for change in self._in_order():
            if self._changes.all[change].size and self._is_put(change) and change not in self._originals:
                row = merge(row, self._changes.payload[change])
        return row

    def state(self) -> State:
        changes, payload, bit = self._changes, self._changes.payload, self._changes.bit
        value = None
        seen: dict[str, int] = {}
        sides: dict[str, list[str]] = defaultdict(list)
        puts_of: dict[tuple[str, str], int] = defaultdict(int)

        def is_seen(side: str, field: str, by: str) -> bool:
            equals = puts_of[field, repr(payload[side][field])] if side in self._first_puts else 0
            return bool((bit[side] | equals) & seen[by])

        order = list(self._in_order())
        for change in order:
            facts = changes.all[change]
            seen[change] = bit[change] | bit[self._originals.get(change, change)]
            for parent in facts.parents:
                seen[change] |= seen[parent]
            if facts.kind != "patch" or not facts.size or change in self._originals:
                continue
            patch = payload[change]
            value = merge(value, patch)
            for field in patch:
                sides[field] = [*(side for side in sides[field] if not is_seen(side, field, change)), change]
                if self._is_put(change):
                    puts_of[field, repr(patch[field])] |= bit[change]
        clashing = [it for it in sides if it != "n" and len({repr(payload[side][it]) for side in sides[it]}) > 1]
        conflicts = {f"/{field}": sides[field] for field in clashing}
        puts = [it for it in order if self._is_put(it)]
        for field, (*_, winner) in sides.items():
            listed = conflicts.get(f"/{field}", [winner])
            shown = [payload[side][field] for side in listed]
            for put in reversed(self._rivals(field, winner, puts)):
                if (part := self._row_at(put).get(field)) not in shown:
                    shown.append(part)
                    listed = conflicts[f"/{field}"] = [put, *listed]
        return State(value, False, conflicts, self.row())

    def _rivals(self, field: str, winner: str, puts: list[str]) -> list[str]:
        """If a put has won the field, the puts that no write of it follows. First puts are no rivals of each other."""
        if winner not in puts:
            return []
        changes = self._changes
        has_patch = (it for it in self._ids if changes.all[it].kind == "patch" and changes.all[it].size)
        writes = [it for it in has_patch if field in changes.payload[it]]
        followed = changes.mask(parent for write in writes for parent in changes.all[write].parents) or 0
        return [it for it in puts if not changes.bit[it] & followed and not {it, winner} <= self._first_puts]

    def _row_at(self, put: str) -> Json:
        """The whole row that a put was given."""
        if put not in self._rows:
            ids = self._changes.ids(self._root, self._changes.mask([put]) or 0)
            self._rows[put] = _History(self._changes, self._root, ids, self._rows, self._is_named).row()
        return self._rows[put]


class Replay:
    def __init__(self, changes: Changes, types: dict[str, str]) -> None:
        self._changes, self._types = changes, types
        self._states: dict[tuple[str, int], State | None] = {}
        self._rows: dict[str, Json] = {}

    def __call__(self, object_id: str, heads: Sequence[str]) -> State | None:
        """None if the record lacks a fact."""
        if not (mask := self._changes.mask(heads)) or self._changes.all[heads[0]].object_id != object_id:
            return None
        if (object_id, mask) not in self._states:
            self._states[object_id, mask] = self._state(object_id, self._changes.ids(object_id, mask))
        return self._states[object_id, mask]

    def _state(self, object_id: str, ids: list[str]) -> State | None:
        changes = self._changes
        if any(changes.all[it].kind == "tombstone" for it in ids):
            return State(None, True, {}, {})
        if any(changes.all[it].kind == "patch" and changes.all[it].size and it not in changes.payload for it in ids):
            return None
        return _History(changes, object_id, ids, self._rows, self._types.get(object_id) in ("cust", "sign")).state()
