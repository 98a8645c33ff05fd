"""An offline-first, selective replica of shared spaces.

All of it is generated from crates/ffi. This file adds names that type checkers can follow for the generated errors
and events, `patch`, `query`, the two `watch`es, and a `Device` that works in a `with`.
"""

import atexit
import json
import os
from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from datetime import timedelta
from decimal import Decimal
from typing import TYPE_CHECKING, Any

from . import _crossing, _mending
from ._native import instep as _native
from ._native.instep import (
    AsyncSpace,
    ChangedObject,
    ChangedPage,
    ChangeInfo,
    ChangePage,
    ChangeState,
    Conflict,
    Content,
    Countersigned,
    Denial,
    Entry,
    EntryPage,
    Event,
    EventPage,
    FeedItem,
    FeedPage,
    InstepError,
    Kind,
    LiveResults,
    ObjectPage,
    ObjectView,
    Pace,
    PayloadReader,
    Progress,
    Proposal,
    PutRow,
    QueryResult,
    RefusedChange,
    RefusedPage,
    Roster,
    Side,
    Space,
    State,
    Status,
    Synced,
    UnsavedChange,
    UnsavedPage,
    Write,
    Written,
    generate_key,
    init_device,
    verify_device,
)

if TYPE_CHECKING:
    from typing_extensions import Self

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_native.close_inherited_locks)

atexit.register(_mending.abandon_open_calls)

_crossing.install()
_mending.check_arguments()
_mending.show_and_compare_records()


class Device(_native.Device):
    """An open device folder, which syncs in the background. The end of a `with` shuts it down."""

    def __enter__(self) -> "Self":
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()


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
    return _rows_of(space.query(sql, _parameters(params), after, timeout))


def watch(space: AsyncSpace, sql: str, *params: Any) -> AsyncIterator[Rows]:
    """Yields a query's result, and again whenever it changes. It goes on after a wait that has timed out."""
    return _Results(space.live_query(sql, _parameters(params)))


def watch_events(space: AsyncSpace, cursor: str | None = None) -> AsyncIterator[Event]:
    """Yields the events after `cursor`, by default those after this call. It too goes on after a time-out."""
    return _Events(space, cursor or space.event_cursor())


# These two are no generators, since a time-out would end one.
@dataclass
class _Results(AsyncIterator[Rows]):
    results: LiveResults
    after: str | None = None

    async def __anext__(self) -> Rows:
        result = await self.results.next(self.after)
        self.after = result.next
        return _rows_of(result)


@dataclass
class _Events(AsyncIterator[Event]):
    space: AsyncSpace
    after: str
    unread: deque[Event] = field(default_factory=deque)

    async def __anext__(self) -> Event:
        while not self.unread:
            page = await self.space.events(self.after)
            self.unread, self.after = deque(page.events), page.cursor
        return self.unread.popleft()


def _parameters(params: tuple[Any, ...]) -> str:
    # `sqlite3` takes all parameters as one tuple. Here that would be one JSON array, which matches no row.
    if any(isinstance(param, tuple) for param in params):
        raise TypeError("give each parameter as an argument of its own, not in a tuple; for a JSON array, give a list")
    return _as_json(params)


def _rows_of(result: QueryResult) -> Rows:
    return Rows(result.columns, json.loads(result.rows), result.complete, result.next)


# `json.dumps` would make an encoder for each value.
_encode = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


def _as_json(value: Any) -> str:
    try:
        return _encode(value)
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
Erased = _error("Erased")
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

AccessEndedEvent = _native.UniffiEnumVariantEventAccessEnded
AccessRestoredEvent = _native.UniffiEnumVariantEventAccessRestored
ChangedEvent = _native.UniffiEnumVariantEventChanged
ConnectedEvent = _native.UniffiEnumVariantEventConnected
DroppedEvent = _native.UniffiEnumVariantEventDropped
ProposalsEvent = _native.UniffiEnumVariantEventProposals
FetchingEvent = _native.UniffiEnumVariantEventFetching
InStepEvent = _native.UniffiEnumVariantEventInStep
RefusedEvent = _native.UniffiEnumVariantEventRefused
SavedEvent = _native.UniffiEnumVariantEventSaved

__all__ = [
    "AccessEndedEvent",
    "AccessRestoredEvent",
    "AsyncSpace",
    "ChangeInfo",
    "ChangePage",
    "ChangeState",
    "ChangedEvent",
    "ChangedObject",
    "ChangedPage",
    "Closed",
    "Conflict",
    "ConnectedEvent",
    "Content",
    "Countersigned",
    "CursorExpired",
    "Deleted",
    "Denial",
    "Device",
    "DroppedEvent",
    "Entry",
    "EntryPage",
    "Erased",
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
    "LiveResults",
    "Locked",
    "NotFound",
    "NotHeld",
    "NotPermitted",
    "ObjectPage",
    "ObjectView",
    "Pace",
    "PayloadReader",
    "Progress",
    "Proposal",
    "ProposalsEvent",
    "PutRow",
    "QueryResult",
    "Refused",
    "RefusedChange",
    "RefusedEvent",
    "RefusedPage",
    "Roster",
    "Rows",
    "SavedEvent",
    "Side",
    "Space",
    "State",
    "Status",
    "StorageFull",
    "Synced",
    "TimedOut",
    "TooLarge",
    "TypeNotSelected",
    "Unconfirmed",
    "UnsavedChange",
    "UnsavedPage",
    "UnsavedWrites",
    "Write",
    "Written",
    "generate_key",
    "init_device",
    "patch",
    "query",
    "verify_device",
    "watch",
    "watch_events",
]
