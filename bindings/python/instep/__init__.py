"""An offline-first, selective replica of shared spaces.

All of it is generated from crates/ffi. This file adds names that type checkers can follow for the generated errors
and events, `patch`, `query`, and checks on the arguments that are easiest to get wrong.
"""

import json
import os
from collections.abc import Collection
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal
from typing import Any

from ._native import instep as _native
from ._native.instep import (
    ChangedObject,
    ChangedPage,
    ChangeInfo,
    ChangePage,
    Conflict,
    Content,
    Device,
    Entry,
    EntryPage,
    Event,
    EventPage,
    FeedItem,
    FeedPage,
    InstepError,
    Kind,
    ObjectPage,
    ObjectView,
    Pace,
    PayloadReader,
    Progress,
    QueryResult,
    RefusedChange,
    RefusedPage,
    Side,
    Space,
    State,
    Status,
    UnsavedChange,
    UnsavedPage,
    Write,
    Written,
    init_device,
    verify_device,
)

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_native.close_inherited_locks)


def patch(value: Any) -> Content:
    """Returns `value` as a JSON merge patch, in which `None` removes a field and a `Decimal` keeps its digits."""
    return _native.UniffiEnumVariantContentJson(_as_json(value))


@dataclass(frozen=True)
class Rows:
    """A `QueryResult` whose rows are Python values."""

    columns: list[str]
    rows: list[list[Any]]
    complete: bool
    next: str


def query(space: Space, sql: str, *params: Any, after: str | None = None, timeout: timedelta | None = None) -> Rows:
    """`Space.query`, with Python values in place of JSON text."""
    result = space.query(sql, _as_json(params), after, timeout)
    return Rows(result.columns, json.loads(result.rows), result.complete, result.next)


def _as_json(value: Any) -> str:
    try:
        return json.dumps(value, ensure_ascii=False, separators=(",", ":"))
    except TypeError:
        # `json` cannot write a Decimal, so what holds one is written part by part.
        if isinstance(value, Decimal):
            return Decimal.__str__(value)
        if isinstance(value, list | tuple):
            return "[" + ",".join(map(_as_json, value)) + "]"
        if isinstance(value, dict):
            return "{" + ",".join(f"{_as_name(name)}:{_as_json(part)}" for name, part in value.items()) + "}"
        raise


def _as_name(name: Any) -> str:
    """Leaves it to `json` to spell a field's name, which `str` does otherwise for an enum or a bool."""
    return json.dumps({name: 0}, ensure_ascii=False).removeprefix("{").removesuffix(": 0}")


def _error(name: str) -> type[InstepError]:
    error: type[InstepError] = getattr(InstepError, name)
    return error


Closed = _error("Closed")
CursorExpired = _error("CursorExpired")
Deleted = _error("Deleted")
EventsMissed = _error("EventsMissed")
Invalid = _error("Invalid")
Io = _error("Io")
KeyReused = _error("KeyReused")
Locked = _error("Locked")
NotFound = _error("NotFound")
NotHeld = _error("NotHeld")
NotPermitted = _error("NotPermitted")
Refused = _error("Refused")
StorageFull = _error("StorageFull")
TimedOut = _error("TimedOut")
TooLarge = _error("TooLarge")
TypeNotSelected = _error("TypeNotSelected")
Unconfirmed = _error("Unconfirmed")
UnsavedWrites = _error("UnsavedWrites")

# UniFFI gives lengths 31 bits.
_MOST_BYTES = 2**31 - 1


def _require(converter: Any, kinds: type | tuple[type, ...] = object, expected: str = "") -> None:
    """Makes a generated converter raise the documented errors. Unchecked, a string passes for a list of its letters."""
    generated = converter.check_lower

    def check(value: Any) -> None:
        if not isinstance(value, kinds):
            raise TypeError(f"expected {expected}, not {type(value).__name__}")
        try:
            generated(value)
        except ValueError as error:
            raise Invalid(str(error)) from None

    converter.check_lower = staticmethod(check)


def _check_text(value: Any) -> None:
    if not isinstance(value, str):
        raise TypeError(f"expected a str, not {type(value).__name__}")
    if (len(value) if value.isascii() else len(value.encode())) > _MOST_BYTES:
        raise TooLarge("text of 2 GiB or more is over every limit")


def _check_bytes(value: Any) -> None:
    with memoryview(value) as view:
        if view.nbytes > _MOST_BYTES:
            raise TooLarge("Content.BYTES takes less than 2 GiB; Content.FILE takes more")


def _write_bytes(value: Any, buffer: Any) -> None:
    """The generated one counts items as bytes, and so cuts an array of wider items short."""
    data = value if type(value) is bytes else memoryview(value).tobytes()
    buffer.write_i32(len(data))
    buffer.write(data)


def _guard_converters() -> None:
    text: Any = _native._UniffiFfiConverterString
    data: Any = _native._UniffiFfiConverterBytes
    text.check_lower = staticmethod(_check_text)
    data.check_lower, data.write = staticmethod(_check_bytes), staticmethod(_write_bytes)
    for converter in (text, _native._UniffiFfiConverterUInt32, _native._UniffiFfiConverterUInt64):
        _require(converter)
    _require(_native._UniffiFfiConverterSequenceString, (list, tuple, set, frozenset), "a list of strings")
    _require(_native._UniffiFfiConverterSequenceTypeWrite, Collection, "a list of Write")
    _require(_native._UniffiFfiConverterTypeContent, Content, "a Content, such as patch({...}) or Content.BYTES(...)")
    _require(_native._UniffiFfiConverterTypeWrite, Write, "a Write, such as Write.CREATE(...)")
    _require(_native._UniffiFfiConverterTypeWritten, Written, "the Written that a write has returned")
    _require(_native._UniffiFfiConverterTypeState, State, "a State, such as State.PRESENT")
    _require(_native._UniffiFfiConverterDuration, timedelta, "a timedelta")


_guard_converters()

ChangedEvent = _native.UniffiEnumVariantEventChanged
ConnectedEvent = _native.UniffiEnumVariantEventConnected
FetchingEvent = _native.UniffiEnumVariantEventFetching
InStepEvent = _native.UniffiEnumVariantEventInStep
RefusedEvent = _native.UniffiEnumVariantEventRefused
SavedEvent = _native.UniffiEnumVariantEventSaved

__all__ = [
    "ChangeInfo",
    "ChangePage",
    "ChangedEvent",
    "ChangedObject",
    "ChangedPage",
    "Closed",
    "Conflict",
    "ConnectedEvent",
    "Content",
    "CursorExpired",
    "Deleted",
    "Device",
    "Entry",
    "EntryPage",
    "Event",
    "EventPage",
    "EventsMissed",
    "FeedItem",
    "FeedPage",
    "FetchingEvent",
    "InStepEvent",
    "InstepError",
    "Invalid",
    "Io",
    "KeyReused",
    "Kind",
    "Locked",
    "NotFound",
    "NotHeld",
    "NotPermitted",
    "ObjectPage",
    "ObjectView",
    "Pace",
    "PayloadReader",
    "Progress",
    "QueryResult",
    "Refused",
    "RefusedChange",
    "RefusedEvent",
    "RefusedPage",
    "Rows",
    "SavedEvent",
    "Side",
    "Space",
    "State",
    "Status",
    "StorageFull",
    "TimedOut",
    "TooLarge",
    "TypeNotSelected",
    "Unconfirmed",
    "UnsavedChange",
    "UnsavedPage",
    "UnsavedWrites",
    "Write",
    "Written",
    "init_device",
    "patch",
    "query",
    "verify_device",
]
