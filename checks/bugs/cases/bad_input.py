"""Frames and signed records that decode, but that no device of this release sends."""

import contextlib
import ctypes
import ctypes.util
import hashlib
import hmac
import os
import shutil
import socket
import struct
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from catalogue import Seen, case
from processes import FIRST_NODE_PORT, HOST, Device, Node
from rig import Rig
from waits import NEVER, Repeating, after, aside, need, now, until, waited

# Python's `ssl` cannot present a raw public key, so these cases have a small TLS 1.3 client of their own.

_P = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_BASE = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, _P) % _P)


def _times_base(scalar: int) -> bytes:
    def add(p: Sequence[int], q: Sequence[int]) -> Sequence[int]:
        a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
        c, d = 2 * p[3] * q[3] * _D % _P, 2 * p[2] * q[2]
        return [it % _P for it in ((b - a) * (d - c), (d + c) * (b + a), (d - c) * (d + c), (b - a) * (b + a))]

    total: Sequence[int] = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        total = add(total, total)
        if bit == "1":
            total = add(total, (*_BASE, 1, _BASE[0] * _BASE[1]))
    x, y = (it * pow(total[2], -1, _P) % _P for it in total[:2])
    return (y | (x & 1) << 255).to_bytes(32, "little")


def _number(data: bytes) -> int:
    return int.from_bytes(data, "little")


class _Key:
    """The Ed25519 key of a device."""

    def __init__(self, owner: Device | Path) -> None:
        file = owner if isinstance(owner, Path) else owner.data / "device.key"
        seed = bytes.fromhex(file.read_text().partition("key-")[2].replace("-", ""))
        digest = hashlib.sha512(seed).digest()
        self._scalar, self._prefix = _number(digest[:32]) & (1 << 254) - 8 | 1 << 254, digest[32:]
        self.public = _times_base(self._scalar)

    def sign(self, message: bytes) -> bytes:
        nonce = _number(hashlib.sha512(self._prefix + message).digest()) % _ORDER
        point = _times_base(nonce)
        challenge = _number(hashlib.sha512(point + self.public + message).digest())
        return point + ((nonce + challenge * self._scalar) % _ORDER).to_bytes(32, "little")


def _x25519(point: int) -> bytes:
    """With the secret 2**254, which takes only doublings. Nothing here needs secrecy."""
    x, z = point, 1
    for _ in range(254):
        a, b = (x + z) ** 2, (x - z) ** 2
        x, z = a * b % _P, (a - b) * (a + 121665 * (a - b)) % _P
    return (x * pow(z, -1, _P) % _P).to_bytes(32, "little")


def _sized(width: int, data: bytes) -> bytes:
    return len(data).to_bytes(width, "big") + data


def _derive(secret: bytes, label: bytes, context: bytes = b"", size: int = 32) -> bytes:
    info = size.to_bytes(2, "big") + _sized(1, b"tls13 " + label) + _sized(1, context)
    return hmac.digest(secret, info + b"\1", "sha256")[:size]


class _Cipher:
    """ChaCha20-Poly1305 for the records of one direction."""

    _QUARTERS = [[row * 4 + (column + row * slant) % 4 for row in range(4)] for slant in (0, 1) for column in range(4)]

    def __init__(self, secret: bytes) -> None:
        self._key, self._iv, self._records = _derive(secret, b"key"), _derive(secret, b"iv", size=12), 0

    def _stream(self, size: int) -> bytes:
        nonce, stream = (int.from_bytes(self._iv, "big") ^ self._records).to_bytes(12, "big"), b""
        self._records += 1
        for block in range(size // 64 + 2):
            start = struct.unpack("<16I", b"expand 32-byte k" + self._key + struct.pack("<I", block) + nonce)
            words = list(start)
            for a, b, c, d in self._QUARTERS * 10:
                for into, added, turned, bits in ((a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)):
                    words[into] = words[into] + words[added] & 0xFFFFFFFF
                    mixed = words[turned] ^ words[into]
                    words[turned] = (mixed << bits | mixed >> 32 - bits) & 0xFFFFFFFF
            stream += struct.pack("<16I", *(x + y & 0xFFFFFFFF for x, y in zip(words, start, strict=True)))
        return stream

    def open(self, sealed: bytes) -> bytes:
        return bytes(x ^ y for x, y in zip(sealed[:-16], self._stream(len(sealed))[64:], strict=False))

    def seal(self, plain: bytes) -> bytes:
        head, stream = b"\x17\3\3" + (len(plain) + 16).to_bytes(2, "big"), self._stream(len(plain))
        body = bytes(x ^ y for x, y in zip(plain, stream[64:], strict=False))
        text, tag = head + bytes(11) + body + bytes(-len(body) % 16) + struct.pack("<QQ", 5, len(body)), 0
        factor = _number(stream[:16]) & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF
        for at in range(0, len(text), 16):
            tag = (tag + _number(text[at : at + 16] + b"\1")) * factor % (2**130 - 5)
        return head + body + ((tag + _number(stream[16:32])) % 2**128).to_bytes(16, "little")


def _dial(node: Node) -> socket.socket:
    return socket.create_connection((HOST, FIRST_NODE_PORT + node.index), timeout=20)


class _Caller:
    """A connection to one of the rig's nodes, in version 5 of the devices' protocol."""

    def __init__(self, node: Node, key: _Key) -> None:
        self._socket, self._plain = _dial(node), b""
        self._file = self._socket.makefile("rb")
        wishes = {43: b"\2\3\4", 10: b"\0\2\0\x1d", 13: b"\0\2\x08\7", 19: b"\1\2", 20: b"\1\2"}
        wishes |= {16: _sized(2, _sized(1, b"instep/5")), 51: _sized(2, b"\0\x1d" + _sized(2, _x25519(9)))}
        listed = b"".join(kind.to_bytes(2, "big") + _sized(2, wish) for kind, wish in wishes.items())
        said = b"\1" + _sized(3, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\3\1\0" + _sized(2, listed))
        self._socket.sendall(b"\x16\3\1" + _sized(2, said))
        said += (hello := self._record())

        def so_far() -> bytes:
            return hashlib.sha256(said).digest()

        def following(secret: bytes, material: bytes) -> bytes:
            return hmac.digest(_derive(secret, b"derived", hashlib.sha256().digest()), material, "sha256")

        shared = _x25519(_number(hello.partition(b"\0\x33\0\x24\0\x1d\0\x20")[2][:32]))
        secret = following(hmac.digest(b"", bytes(32), "sha256"), shared)
        own = _derive(secret, b"c hs traffic", so_far())
        self._in, kind = _Cipher(_derive(secret, b"s hs traffic", so_far())), 0
        while kind != 20:
            head = self._read(4)
            kind, said = head[0], said + head + self._read(int.from_bytes(head[1:], "big"))
        secret, heard = following(secret, bytes(32)), len(said)
        self._out, self._in = (_Cipher(_derive(secret, side + b" ap traffic", so_far())) for side in (b"c", b"s"))
        public = bytes.fromhex("302a300506032b6570032100") + key.public
        said += b"\x0b" + _sized(3, b"\0" + _sized(3, _sized(3, public) + b"\0\0"))
        proof = key.sign(b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + so_far())
        said += b"\x0f" + _sized(3, b"\x08\7" + _sized(2, proof))
        said += b"\x14" + _sized(3, hmac.digest(_derive(own, b"finished"), so_far(), "sha256"))
        self._socket.sendall(_Cipher(own).seal(said[heard:] + b"\x16"))
        self.send(b"\0" + _sized(1, b"a check"))

    def _record(self) -> bytes:
        head = self._file.read(5)
        if len(head) < 5:
            raise ConnectionResetError
        body = self._file.read(int.from_bytes(head[3:], "big"))
        return self._record() if head[0] == 20 else body

    def _read(self, size: int) -> bytes:
        while len(self._plain) < size:
            self._plain += self._in.open(self._record())[:-1]
        taken, self._plain = self._plain[:size], self._plain[size:]
        return taken

    def send(self, *frames: bytes) -> None:
        plain = b"".join(struct.pack("<I", len(frame)) + frame for frame in frames)
        for at in range(0, len(plain), 16_000):
            self._socket.sendall(self._out.seal(plain[at : at + 16_000] + b"\x17"))

    def ignore_answers(self) -> None:
        def read() -> None:
            while data := self._file.read1(1 << 20):
                self.ignored_bytes += len(data)

        self.ignored_bytes = 0
        self._socket.settimeout(None)
        aside(read)

    def receive(self, *kinds: int) -> bytes:
        """The next message of one of these kinds, without its kind."""
        while not (frame := self._read(_number(self._read(4)))) or frame[0] not in kinds:
            pass
        return frame[1:]


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)


def _compress(chain: bytes, block: bytes, counter: int, flags: int) -> bytes:
    words = [*struct.unpack("<8I", chain), *_IV[:4], counter, 0, len(block), flags | 16]
    message = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    for _ in range(7):
        for at, (a, b, c, d) in enumerate(_Cipher._QUARTERS):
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


def _hash(domain: int, data: bytes, chunk: int = 0, root: int = 8) -> bytes:
    """BLAKE3, with the key of one of the format's domains."""
    chain = b"instep format 1, hash domain no" + bytes([domain])
    if len(data) > 1024:
        left = 1 << (len(data) - 1).bit_length() - 1
        halves = _hash(domain, data[:left], chunk, 0) + _hash(domain, data[left:], chunk + left // 1024, 0)
        return _compress(chain, halves, 0, 4 | root)
    for at in range(0, len(data) or 1, 64):
        chain = _compress(chain, data[at : at + 64], chunk, (at == 0) | (2 | root if at + 64 >= len(data) else 0))
    return chain


_ROOT, _CHANGE, _INLINE, _NAME = 2, 3, 4, 22
_SUBSCRIBE, _OFFER, _MARK, _OFFER_PART, _RECALL, _LOOK_UP = 0, 7, 12, 13, 14, 25
_STARTED, _VERDICTS, _ECHO, _GATHERED, _RECALLED, _LOOKED_UP = 0, 10, 15, 17, 18, 27
_SAVED, _REFUSED, _OUTDATED = b"\0", b"\3", b"\7"


class _Record(NamedTuple):
    kind: str
    tree: bytes
    id: bytes
    encoded: bytes


def _sign(
    key: _Key,
    space: str,
    kind: str,
    payload: bytes = b'{"n":1}',
    parents: Sequence[_Record] = (),
    name: bytes = b"",
    form: int = 0,
    mark: tuple[int, bytes] | None = None,
    time_ms: int | None = None,
    large: int = 0,
) -> _Record:
    """A change of an object of the type `kind`. Without `parents` it is the first. `form` 0 is a patch.

    With `large`, that is the payload's length, and `payload` is its hash."""
    size, digest = (large, payload) if large else (len(payload), _hash(_INLINE, payload))
    time_ms = int(time.time() * 1000) if time_ms is None else time_ms
    author, nonce = (b"\2" + bytes(31), _hash(_NAME, name)[:16]) if name else (key.public, os.urandom(16))
    tree = parents[0].tree if parents else _hash(_ROOT, bytes.fromhex(space) + author + nonce + kind.encode())
    ids = sorted({parent.id for parent in parents}) or [tree]
    mark = (2, _varint(len(name)) + name) if name else mark
    extension = bytes([mark[0] << 2 | form]) + mark[1] if mark else b"\3" * (form == 3)
    hashed = tree + key.public + struct.pack("<Q", time_ms) + (extension or bytes([form]))
    change = _hash(_CHANGE, hashed + struct.pack("<Q", size) + digest + b"".join(ids))
    head = bytes([len(kind.encode()) << 1 | (not parents)]) + kind.encode()
    head += tree + key.public + _varint(len(ids)) + b"".join(ids) if parents else nonce + key.public
    tail = _varint(time_ms) + _varint(size << 2 | (3 if extension else form)) + extension
    return _Record(kind, tree, change, head + tail + key.sign(b"instep signed 1" + change) + payload)


def _offer(caller: _Caller, space: str, batch: Sequence[_Record], standing: bytes = b"") -> bytes:
    """The encoded verdict."""
    records = (b"\1" + _varint(len(batch))) * (len(batch) > 1) + b"".join(record.encoded for record in batch)
    start = bytes([_OFFER]) + bytes.fromhex(space) + bytes([bool(standing)]) + standing
    caller.send(start + _varint(len(records)) + records)
    answer = caller.receive(_VERDICTS)
    need(answer[32:65] == b"\1" + batch[-1].id, "the verdict is for this batch")
    return answer[66:]


def _sensor(rig: Rig) -> _Key:
    """A device that may only create objects of the type `reading`."""
    sensor = rig.enrol("sensor", role=None)
    rig.instep("space", "grant", rig.space, sensor.id, "--role", "writer", "--create-only", "reading", *rig.admin)
    return _Key(sensor)


class _QuickCipher(_Cipher):
    """Seals with the OpenSSL that Python's `hashlib` uses, for a case that has to send megabytes a second."""

    def __init__(self, slow: _Cipher) -> None:
        vars(self).update(vars(slow))
        self._ssl = ctypes.CDLL(ctypes.util.find_library("crypto"))
        self._ssl.EVP_CIPHER_CTX_new.restype = self._ssl.EVP_chacha20_poly1305.restype = ctypes.c_void_p
        self._context = ctypes.c_void_p(self._ssl.EVP_CIPHER_CTX_new())

    def seal(self, plain: bytes) -> bytes:
        head, size = b"\x17\3\3" + (len(plain) + 16).to_bytes(2, "big"), ctypes.byref(ctypes.c_int())
        nonce = (int.from_bytes(self._iv, "big") ^ self._records).to_bytes(12, "big")
        self._records += 1
        body, tag = ctypes.create_string_buffer(len(plain)), ctypes.create_string_buffer(16)
        cipher = ctypes.c_void_p(self._ssl.EVP_chacha20_poly1305())
        self._ssl.EVP_EncryptInit_ex(self._context, cipher, None, self._key, nonce)
        self._ssl.EVP_EncryptUpdate(self._context, None, size, head, len(head))
        self._ssl.EVP_EncryptUpdate(self._context, body, size, plain, len(plain))
        self._ssl.EVP_EncryptFinal_ex(self._context, tag, size)
        self._ssl.EVP_CIPHER_CTX_ctrl(self._context, 0x10, 16, tag)
        return head + body.raw + tag.raw


@case(30, needs_room=True)
def a_stranger_that_names_unknown_spaces_fills_a_nodes_memory(rig: Rig) -> Seen:
    """On one connection, a key that is no member asks a node 3 million times how far a batch has come, each time in
    another space that does not exist. In the control it is always the same such space."""
    node = rig.start()[0]
    caller = _Caller(node, _Key(rig.enrol("stranger", role=None)))
    caller._out = _QuickCipher(caller._out)

    def question() -> bytes:
        return bytes([_OFFER_PART]) + (bytes(32) if rig.is_control else os.urandom(32)) + bytes(33) + b"\2\2\0\0"

    caller.send(bytes([_MARK]))
    caller.receive(_ECHO)
    before, grown, sent, began = node.memory_mb(), 0, 0, now()
    # To hang up is a sound answer too.
    with contextlib.suppress(ConnectionError):
        caller.send(question())
        caller.receive(_GATHERED, _VERDICTS)
        caller.ignore_answers()
        while now() < began + 25 and sent < 3_000_000 and grown < 2500:
            caller.send(*(question() for _ in range(1000)))
            # Answers that wait to be read take memory too, which is not what this case is about.
            waited(lambda: caller.ignored_bytes >= (sent - 20_000) * 72, 5, 0.002)
            sent, grown = sent + 1000, max(grown, node.memory_mb() - before)
    need(sent >= 500_000 or not rig.is_control, "the node understands the frames")
    return grown > 400, f"the node gained {grown} MB from {sent} frames of 70 bytes in {now() - began:.0f} s"


@case(35)
def a_create_only_writer_stops_the_expiry_of_its_type(rig: Rig) -> Seen:
    """A sensor offers a named object of a type with retention, and says that it brings back what was saved before.

    In the control it does not say so."""
    nodes = rig.start()
    office, key = rig.device("office"), _sensor(rig)
    for kind in ("reading", "trace"):
        rig.instep("space", "retain", rig.space, "--type", kind, "--keep", "4s", "--yes", *rig.admin)
    office.sync()
    objects = {kind: office.save(kind, {"n": 1})["id"] for kind in ("reading", "trace")}
    caller = _Caller(nodes[0], key)
    told = _offer(caller, rig.space, [_sign(key, rig.space, "reading")], bytes(4))
    need(told[:1] == _OUTDATED, "the node tells the sensor its standing")
    standing = bytes([told[1] | (not rig.is_control)]) + told[2:]
    verdict = _offer(caller, rig.space, [_sign(key, rig.space, "reading", name=b"north")], standing)
    need(verdict[:1] != _OUTDATED, "the node decides on the named object")
    runs = []

    def left() -> list[str]:
        runs.append(rig.attempt("cluster", "expire", rig.cluster, "--yes"))
        office.sync()
        return [kind for kind, object_id in objects.items() if office.has(object_id)]

    took = waited(lambda: not left(), 25, 1)
    seen = f"the named object was {'saved' if verdict == _SAVED else 'not saved'}; others expired {after(took)}"
    return took == NEVER, f"{seen}; left: {left()}; `cluster expire` exits with {runs[-1].code}: {runs[-1].error}"


@case(10)
def a_cutoff_that_no_rule_allows_deletes_a_type_for_ever(rig: Rig) -> Seen:
    """A device with the admin role offers a cutoff at the end of time, for a type without retention, and says that it
    brings back what was saved before. In the control it does not say so."""
    nodes = rig.start()
    office, key = rig.device("office"), _Key(rig.enrol("foreman", role="admin"))
    order = office.save("order", {"n": 1})["id"]
    tree = _hash(_ROOT, bytes.fromhex(rig.space) + _Key(rig.cluster / "admin.key").public + bytes(16) + b"$members")
    caller = _Caller(nodes[0], key)
    caller.send(bytes([_SUBSCRIBE, 1]) + bytes.fromhex(rig.space) + bytes(13))
    caller.receive(_STARTED)
    caller.send(bytes([_LOOK_UP, 1, 1, 0]) + tree + bytes(3))
    head = _Record("$members", tree, caller.receive(_LOOKED_UP)[3:35], b"")
    told = _offer(caller, rig.space, [_sign(key, rig.space, "note")], bytes(4))
    need(told[:1] == _OUTDATED, "the node tells the device its standing")
    cutoff = b"\0\2\5order" + _varint(2**64 - 1) + b"\1" + _varint(2**64 - 2)
    standing = bytes([told[1] | (not rig.is_control)]) + told[2:]
    verdict = _offer(caller, rig.space, [_sign(key, rig.space, "$members", cutoff, [head], form=3)], standing)
    need(verdict[:1] in (_SAVED, _REFUSED), "the node decides on the cutoff")
    office.sync()
    status, reply = office.call("POST", f"{office.base}/objects?type=order&wait=saved&timeout_ms=5000", {"n": 2})
    seen = f"the saved order gives {office.get(order).get('error')}; a new one gives {status} {reply.get('message')}"
    return not office.has(order) or status != 200, seen


@case(60)
def a_create_only_writer_uses_up_the_types_of_its_space(rig: Rig) -> Seen:
    """A sensor creates readings in 4,096 periods, though the type has no retention. An office then writes the space's
    first invoice. In the control there are 8 periods."""
    nodes = rig.start()
    office, key = rig.device("office"), _sensor(rig)
    ends = range(1 << 47, (1 << 47) + (8 if rig.is_control else 4096))
    records = [_sign(key, rig.space, f"reading\x1f{end:012x}") for end in ends]
    caller = _Caller(nodes[0], key)
    verdict = _offer(caller, rig.space, records)
    status, reply = office.call("POST", f"{office.base}/objects?type=invoice&wait=saved&timeout_ms=20000", {"n": 1})
    seen = f"the readings were {'saved' if verdict == _SAVED else 'not saved'}; the invoice got {status} {reply}"
    return not reply.get("saved"), seen


@case(15)
def payloads_that_a_writer_never_sends_stop_those_of_other_spaces(rig: Rig) -> Seen:
    """A sensor offers one node small batches whose payloads add up to the free disk, sends no byte of those, and
    connects again with them every 3 s. An office then writes a photo to another space. In the control it is 128 KiB."""
    nodes = rig.start()
    office, key = rig.device("office", spaces=[rig.new_space("depot")]), _sensor(rig)
    office.save("photo", os.urandom(1_000_000))
    sizes = [8 << 30] * (shutil.disk_usage(nodes[0].data).free >> 34) + [8 << 30 >> halvings for halvings in range(18)]
    batches = [
        b"\1\2" + b"".join(_sign(key, rig.space, "reading", os.urandom(32), form=1, large=size).encoded for _ in "12")
        for size in (sizes[-1:] if rig.is_control else sizes)
    ]
    frames = [bytes([_OFFER]) + bytes.fromhex(rig.space) + b"\0" + _varint(len(batch)) + batch for batch in batches]
    callers: list[_Caller] = []

    def offer() -> None:
        for caller in callers:
            with contextlib.suppress(ConnectionError):
                caller.send(b"")
        callers.append(_Caller(nodes[0], key))
        callers[-1].send(*frames, bytes([_MARK]))
        callers[-1].receive(_ECHO)

    offer()
    with Repeating(3, offer):
        time.sleep(2)
        took = office.time_to_save("photo", os.urandom(1_000_000), 8)
    free = shutil.disk_usage(nodes[0].data).free >> 20
    seen = f"beside offers of {sum(map(len, frames))} bytes, with {free} MiB free, the photo was saved {after(took)}"
    return took == NEVER, f"{seen}; the problem: {office.status()['problem']}"


@case(10)
def a_revoked_device_is_told_which_objects_have_been_edited_since(rig: Rig) -> Seen:
    """A reader is revoked, and then one of two orders is edited. The reader asks for the verdicts on the heads that it
    holds. In the control neither is edited."""
    nodes = rig.start()
    office, reader = rig.device("office"), rig.device("reader", role="reader")
    orders = [office.save("order", {"n": 1})["id"] for _ in range(2)]
    reader.sync()
    heads = [reader.get(order)["heads"][0] for order in orders]
    reader.stop()
    rig.revoke(rig.space, reader)
    if not rig.is_control:
        office.edit(orders[0], {"n": 2})
    office.sync()
    until(lambda: nodes[0].digest(rig.space) == office.status()["digest"], "the node has all")
    caller, told = _Caller(nodes[0], _Key(reader)), []
    for order, head in zip(orders, heads, strict=True):
        caller.send(
            bytes([_RECALL]) + bytes.fromhex(rig.space) + b"\1\1\5order\1" + bytes.fromhex(order[:16] + head[:16])
        )
        told.append(bytes.fromhex(head) in caller.receive(_VERDICTS, _RECALLED))
        if told[-1]:
            caller.receive(_RECALLED)
    return told[0] != told[1], f"whether the node says that each is still a head: {told}"
