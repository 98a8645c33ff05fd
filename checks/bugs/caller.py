"""A small TLS 1.3 client for hand-made frames, since Python's `ssl` cannot present a raw public key."""

import ctypes
import ctypes.util
import hashlib
import hmac
import os
import socket
import struct
from collections.abc import Sequence
from pathlib import Path

from processes import FIRST_NODE_PORT, HOST, Device, Node
from waits import aside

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


class Key:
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


QUARTERS = [[row * 4 + (column + row * slant) % 4 for row in range(4)] for slant in (0, 1) for column in range(4)]


class _Cipher:
    """ChaCha20-Poly1305 for the records of one direction."""

    def __init__(self, secret: bytes) -> None:
        self._key, self._iv, self._records = _derive(secret, b"key"), _derive(secret, b"iv", size=12), 0

    def _stream(self, size: int) -> bytes:
        nonce, stream = (int.from_bytes(self._iv, "big") ^ self._records).to_bytes(12, "big"), b""
        self._records += 1
        for block in range(size // 64 + 2):
            start = struct.unpack("<16I", b"expand 32-byte k" + self._key + struct.pack("<I", block) + nonce)
            words = list(start)
            for a, b, c, d in QUARTERS * 10:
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


def dial(node: Node) -> socket.socket:
    return socket.create_connection((HOST, FIRST_NODE_PORT + node.index), timeout=20)


class Caller:
    """A connection to one of the rig's nodes, in version 5 of the devices' protocol."""

    def __init__(self, node: Node, key: Key) -> None:
        self._socket, self._plain = dial(node), b""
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

    def seal_quickly(self) -> None:
        self._out = QuickCipher(self._out)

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


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


class QuickCipher(_Cipher):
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
