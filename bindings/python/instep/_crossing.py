"""Quicker ways than the generated ones for values to cross between Python and the library. The bytes are the same."""

import ctypes
import re
import struct
from typing import Any

from ._native import instep as _native
from ._native.instep import Entry, State

_generated: Any = _native
_read_i32_at = struct.Struct(">i").unpack_from
_pack_i32 = struct.Struct(">i").pack

# A longer value is not copied before it crosses.
_SHORT_BYTES = 4096

_STATES = {"\1": State.PRESENT, "\2": State.PENDING, "\3": State.SKIPPED}
# An entry with one head, one or no held head, a type in ASCII, and no pin, expiry or erasure.
_USUAL_ENTRY = re.compile(
    r"\x00\x00\x00@(.{64})\x00\x00\x00(.)([ -~]+)\x00\x00\x00([\x01-\x03])"
    r"\x00\x00\x00\x01\x00\x00\x00@(.{64})\x00\x00\x00(?:\x01\x00\x00\x00@(.{64})|\x00)\x00\x00\x00",
    re.DOTALL,
)


class _Builder(_generated._UniffiRustBufferBuilder):  # type: ignore[misc]
    """It gathers a call's arguments in Python. The generated one goes through `ctypes` for each number."""

    def __init__(self) -> None:
        self.parts: list[bytes] = []
        self.tail = bytearray()

    def write(self, value: bytes) -> None:
        if len(value) <= _SHORT_BYTES:
            self.tail += value
        else:
            self.parts += (bytes(self.tail), value)
            self.tail.clear()

    def write_i32(self, value: int) -> None:
        self.tail += _pack_i32(value)

    def _pack_into(self, _size: int, layout: str, value: float) -> None:
        self.tail += struct.pack(layout, value)

    def discard(self) -> None:
        """It has nothing of the library's yet."""

    def finalize(self) -> Any:
        parts = [*self.parts, bytes(self.tail)]
        buffer, offset = _generated._UniffiRustBuffer.alloc(sum(map(len, parts))), 0
        for part in filter(None, parts):
            ctypes.memmove(ctypes.addressof(buffer.data.contents) + offset, part, len(part))
            offset += len(part)
        return buffer


def _read_text(stream: Any) -> str:
    start = stream.offset + 4
    stream.offset = end = start + int.from_bytes(stream.data[start - 4 : start], "big")
    text: str = stream.data[start:end].decode()
    return text


def _read_i32(stream: Any) -> int:
    stream.offset = end = stream.offset + 4
    value: int = _read_i32_at(stream.data[end - 4 : end])[0]
    return value


def _read_u8(stream: Any) -> int:
    stream.offset += 1
    return ord(stream.data[stream.offset - 1])


def _read_bool(stream: Any) -> bool:
    return _read_u8(stream) != 0


def _read_entries(stream: Any) -> list[Entry]:
    """One match reads all of a usual entry, where the generated code makes twenty calls."""
    entries, count, match, new = [], stream.read_i32(), _USUAL_ENTRY.match, Entry.__new__
    data, offset = stream.data[: stream.len].decode("latin-1"), stream.offset
    for _ in range(count):
        if found := match(data, offset):
            object_id, type_length, type_name, state, head, held = found.groups()
            if ord(type_length) == len(type_name):
                entry = new(Entry)
                entry.id, entry.type_name, entry.state = object_id, type_name, _STATES[state]
                entry.heads, entry.held_heads = [head], [held] if held else []
                entry.pinned, entry.expires_ms, entry.erased = False, None, False
                entries.append(entry)
                offset = found.end()
                continue
        stream.offset = offset
        entries.append(_generated._UniffiFfiConverterTypeEntry.read(stream))
        offset = stream.offset
    stream.offset = offset
    return entries


def install() -> None:
    _generated._UniffiRustBufferBuilder = _Builder
    _generated._UniffiRustBufferStream.read_i32 = _read_i32
    _generated._UniffiRustBufferStream.read_u8 = _read_u8
    _generated._UniffiFfiConverterBoolean.read = staticmethod(_read_bool)
    _generated._UniffiFfiConverterString.read = staticmethod(_read_text)
    _generated._UniffiFfiConverterSequenceTypeEntry.read = staticmethod(_read_entries)
