"""What the generated module lacks: checks on arguments, records that act as values, and a safe exit."""

import ctypes
from collections.abc import Collection, Mapping
from dataclasses import is_dataclass
from datetime import timedelta
from typing import Any

from ._native import instep as _native
from ._native.instep import Content, Event, ObjectView, Pace, State, Write, Written

_errors: Any = _native.InstepError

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
            raise _errors.Invalid(str(error)) from None

    converter.check_lower = staticmethod(check)


def _check_text(value: Any) -> None:
    if not isinstance(value, str):
        raise TypeError(f"expected a str, not {type(value).__name__}")
    if (len(value) if value.isascii() else len(value.encode())) > _MOST_BYTES:
        raise _errors.TooLarge("text of 2 GiB or more is over every limit")


def _check_bytes(value: Any) -> None:
    with memoryview(value) as view:
        if view.nbytes > _MOST_BYTES:
            raise _errors.TooLarge("Content.BYTES takes less than 2 GiB; Content.FILE takes more")


def _write_bytes(value: Any, buffer: Any) -> None:
    """The generated one counts items as bytes, and so cuts an array of wider items short."""
    data = value if type(value) is bytes else memoryview(value).tobytes()
    buffer.write_i32(len(data))
    buffer.write(data)


def check_arguments() -> None:
    """Adds checks on the arguments that are easiest to get wrong."""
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
    _require(_native._UniffiFfiConverterTypeObjectView, ObjectView, "the ObjectView that a read has returned")
    _require(_native._UniffiFfiConverterTypeState, State, "a State, such as State.PRESENT")
    _require(_native._UniffiFfiConverterTypePace, Pace, "a Pace, such as Pace.LIVE")
    _require(_native._UniffiFfiConverterMapStringTypeContent, Mapping, "a dict of names and their Content")
    _require(_native._UniffiFfiConverterTypeTimeSpan, timedelta, "a timedelta")


def _show(record: object) -> str:
    fields = ", ".join(f"{name}={value!r}" for name, value in vars(record).items())
    return f"{type(record).__name__.removeprefix('UniffiEnumVariant')}({fields})"


def _equals(record: object, other: object) -> bool:
    return type(record) is type(other) and vars(record) == vars(other)


def show_and_compare_records() -> None:
    """As generated, a record's `repr` has no fields, and comparing one with `None` raises."""
    for record in vars(_native).values():
        if isinstance(record, type) and (is_dataclass(record) or issubclass(record, Content | Event | Write)):
            mended: Any = record
            mended.__repr__ = _show
            mended.__eq__ = _equals


def abandon_open_calls() -> None:
    """The library must not call into a Python that is shutting down, or the process crashes."""
    _native.stop_resuming_calls()
    # Freeing a suspended call would do that too. This keeps each of them alive.
    if len(waiting := _native._UniffiContinuationHandleMap):
        ctypes.pythonapi.Py_IncRef(ctypes.py_object((waiting, _native._uniffi_continuation_callback)))
