"""Signed records and offers, made by hand."""

import os
import struct
import time
from collections.abc import Sequence
from typing import NamedTuple

from caller import QUARTERS, Caller, Key, varint
from waits import need

_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)


def _compress(chain: bytes, block: bytes, counter: int, flags: int) -> bytes:
    words = [*struct.unpack("<8I", chain), *_IV[:4], counter, 0, len(block), flags | 16]
    message = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    for _ in range(7):
        for at, (a, b, c, d) in enumerate(QUARTERS):
            x, y = message[2 * at : 2 * at + 2]
            for into, added, turned, bits, more in (
                (a, b, d, 16, x),
                (c, d, b, 12, 0),
                (a, b, d, 8, y),
                (c, d, b, 7, 0),
            ):
                words[into] = words[into] + words[added] + more & 0xFFFFFFFF
                mixed = words[turned] ^ words[into]
                words[turned] = (mixed >> bits | mixed << 32 - bits) & 0xFFFFFFFF
        message = [message[at] for at in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return struct.pack("<8I", *(words[at] ^ words[at + 8] for at in range(8)))


def keyed_hash(domain: int, data: bytes, chunk: int = 0, root: int = 8) -> bytes:
    """BLAKE3, with the key of one of the format's domains."""
    chain = b"instep format 1, hash domain no" + bytes([domain])
    if len(data) > 1024:
        left = 1 << (len(data) - 1).bit_length() - 1
        halves = keyed_hash(domain, data[:left], chunk, 0) + keyed_hash(domain, data[left:], chunk + left // 1024, 0)
        return _compress(chain, halves, 0, 4 | root)
    for at in range(0, len(data) or 1, 64):
        chain = _compress(chain, data[at : at + 64], chunk, (at == 0) | (2 | root if at + 64 >= len(data) else 0))
    return chain


ROOT, CHANGE, INLINE, NAME = 2, 3, 4, 22
SUBSCRIBE, OFFER, MARK, OFFER_PART, RECALL, LOOK_UP = 0, 7, 12, 13, 14, 25
STARTED, VERDICTS, ECHO, GATHERED, RECALLED, LOOKED_UP = 0, 10, 15, 17, 18, 27
SAVED, REFUSED, OUTDATED = b"\0", b"\3", b"\7"


class Record(NamedTuple):
    kind: str
    tree: bytes
    id: bytes
    encoded: bytes


def signed(
    key: Key,
    space: str,
    kind: str,
    payload: bytes = b'{"n":1}',
    parents: Sequence[Record] = (),
    name: bytes = b"",
    form: int = 0,
    mark: tuple[int, bytes] | None = None,
    time_ms: int | None = None,
    large: int = 0,
) -> Record:
    """A change of an object of the type `kind`. Without `parents` it is the first. `form` 0 is a patch.

    With `large`, that is the payload's length, and `payload` is its hash."""
    size, digest = (large, payload) if large else (len(payload), keyed_hash(INLINE, payload))
    time_ms = int(time.time() * 1000) if time_ms is None else time_ms
    author, nonce = (b"\2" + bytes(31), keyed_hash(NAME, name)[:16]) if name else (key.public, os.urandom(16))
    tree = parents[0].tree if parents else keyed_hash(ROOT, bytes.fromhex(space) + author + nonce + kind.encode())
    ids = sorted({parent.id for parent in parents}) or [tree]
    mark = (2, varint(len(name)) + name) if name else mark
    extension = bytes([mark[0] << 2 | form]) + mark[1] if mark else b"\3" * (form == 3)
    hashed = tree + key.public + struct.pack("<Q", time_ms) + (extension or bytes([form]))
    change = keyed_hash(CHANGE, hashed + struct.pack("<Q", size) + digest + b"".join(ids))
    head = bytes([len(kind.encode()) << 1 | (not parents)]) + kind.encode()
    head += tree + key.public + varint(len(ids)) + b"".join(ids) if parents else nonce + key.public
    tail = varint(time_ms) + varint(size << 2 | (3 if extension else form)) + extension
    return Record(kind, tree, change, head + tail + key.sign(b"instep signed 1" + change) + payload)


def offer(caller: Caller, space: str, batch: Sequence[Record], standing: bytes = b"") -> bytes:
    """The encoded verdict."""
    records = (b"\1" + varint(len(batch))) * (len(batch) > 1) + b"".join(record.encoded for record in batch)
    start = bytes([OFFER]) + bytes.fromhex(space) + bytes([bool(standing)]) + standing
    caller.send(start + varint(len(records)) + records)
    answer = caller.receive(VERDICTS)
    need(answer[32:65] == b"\1" + batch[-1].id, "the verdict is for this batch")
    return answer[66 : 66 + answer[65]]
