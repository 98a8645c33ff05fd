"""One user of one device in one space, doing a random mix of everything."""

import random
import threading
from collections.abc import Callable
from decimal import Decimal
from typing import Any

from device import BYTES, JSON, Client, fingerprint
from record import Entry, to_json
from rig import PATIENCE, Stalled

TYPES = ["order", "checklist", "photo", "drawing"]
# Dropped as soon as it is written, so that no device can give back what the cluster loses.
RECEIPT = "receipt"
SIZES = [40, 3000, 16 << 10, (16 << 10) + 1, 128 << 10, 300_000, 1_200_000]
# Numbers that neither 64-bit integers nor doubles hold.
LONG_NUMBERS = ["89490200001234567890", "-9223372036854775809", "1234567890123456.78", "0.1" + "0" * 30 + "1", "1e-400"]
BAD_INPUT = [
    ("POST", "/objects?type=order", b'{"unfinished": '),
    ("POST", "/objects?type=order", b'{"text": "\xff"}'),
    ("POST", "/objects", b"{}"),
    ("POST", "/objects?type=%24members", b"{}"),
    ("POST", "/objects?type=" + "x" * 65, b"{}"),
    ("POST", "/objects?type=order&wait=never", b"{}"),
    ("POST", "/objects/nonsense/changes", b"{}"),
    ("POST", "/batch", b'{"writes": [{"type": "order", "patch": {"half": 1}}, {"patch": {}}]}'),
    ("PUT", "", b'{"types": 7}'),
    ("PUT", "", b'{"types": ["order", ""]}'),
    ("GET", "/objects?state=lost", b""),
]


class User:
    """`known` is the (id, type) of the space's objects, shared by its users. One with `roams` changes selection."""

    def __init__(
        self, client: Client, seed: int, known: list[tuple[str, str]], types: list[str] | str, roams: bool = False
    ) -> None:
        self.client = client
        self.random = random.Random(f"{seed} {client.device.name} {client.space}")
        self.known = known
        self.types = types
        self.pins: list[str] = []
        # Whoever takes this holds the user's work up.
        self.turn = threading.Lock()
        self.actions: dict[Callable[[], object], int] = {
            self.create: 12,
            self.edit: 30,
            self.edit_several: 4,
            self.delete: 1,
            self.read: 25,
            self.read_content: 10,
            self.sync: 3,
            self.pin: 2,
            self.leave_receipt: 0 if types == "all" else 3,
            self.reselect: 2 * roams,
            self.use_command_line: 1,
            self.send_bad_input: 2,
        }
        client.select(types)

    def work(self, stop: threading.Event) -> None:
        while not stop.wait(0.02):
            with self.turn:
                self.step()

    def step(self) -> None:
        self.random.choices(list(self.actions), list(self.actions.values()))[0]()

    def _object(self) -> tuple[str, str]:
        """Often one of the first few, so that edits collide."""
        return self.random.choice(self.random.choice([self.known[:8], self.known[-12:], self.known]))

    def patch(self) -> tuple[bytes, dict[str, Any]]:
        numbers = [self.random.randrange(99), self.random.random(), self.random.choice(LONG_NUMBERS)]
        number = Decimal(str(self.random.choice(numbers)))
        value = self.random.choice([None, number, {self.random.choice("xy"): "é"}, {"x": None}, [number]])
        patch = {self.random.choice("abc"): value, "unique": self.random.randbytes(8).hex()}
        body = to_json(patch)
        return body, {"patch": patch, "payload": fingerprint(body)}

    def opaque(self, size: int) -> tuple[bytes, dict[str, Any]]:
        body = self.random.randbytes(size)
        return body, {"payload": fingerprint(body), "size": size}

    def _write(self, path: str, kind: str, wait_ms: int, size: int = 0, **asked: Any) -> Entry:
        body, described = self.patch()
        media = JSON
        if size or self.random.random() < (0.4 if kind in ("photo", RECEIPT) else 0.03):
            (body, described), media = self.opaque(size or self.random.choice(SIZES)), BYTES
        path += f"wait=saved&timeout_ms={wait_ms}" if wait_ms else ""
        return self.client.call("write", "POST", path, body, media, type=kind, **described, **asked)

    def create(self, kind: str | None = None, wait_ms: int | None = None) -> None:
        kind = kind or self.random.choice(TYPES)
        wait_ms = self.random.choice([0, 500]) if wait_ms is None else wait_ms
        written = self._write(f"/objects?type={kind}&", kind, wait_ms)
        if written.ok:
            self.known.append((written.answer["id"], kind))

    def save(self, kind: str, size: int) -> tuple[Entry, bytes]:
        """Creates an object that no other user knows of, and waits until it is saved. Also returns its bytes."""
        body, described = self.opaque(size)
        path = f"/objects?type={kind}&wait=saved&timeout_ms={int(PATIENCE * 1000)}"
        written = self.client.call("write", "POST", path, body, BYTES, type=kind, **described)
        if not (written.ok and written.answer["saved"]):
            raise Stalled(f"not saved: {written}")
        return written, body

    def flood(self) -> None:
        """An order with the largest payload that travels in the stream, so that the space is hot."""
        self._write("/objects?type=order&", "order", 0, size=16 << 10)

    def edit(self) -> None:
        target, kind = self._object()
        parents = None
        if self.random.random() < 0.5 and (shown := self.client.read(target)).ok and self.random.random() < 0.6:
            parents = shown.answer["held_heads"][: self.random.choice([1, 8])]
        self.change(target, kind, parents, self.random.choice([0, 0, 500]))

    def change(self, target: str, kind: str, parents: list[str] | None = None, wait_ms: int = 0) -> Entry:
        path = f"/objects/{target}/changes?" + (f"parents={','.join(parents)}&" if parents else "")
        return self._write(path, kind, wait_ms, object=target, parents=parents)

    def edit_several(self) -> None:
        writes = [self.patch()[1] for _ in range(2)]
        if self.random.random() < 0.2:
            data, described = self.opaque(self.random.choice(SIZES))
            writes.insert(0, described | {"data": data})
        chosen = [self._object() for _ in writes]
        self.client.batch(
            [w | {"object": target, "type": kind} for w, (target, kind) in zip(writes, chosen, strict=True)]
        )

    def delete(self) -> None:
        target, kind = self.random.choice(self.known[-12:])
        self.client.call("write", "DELETE", f"/objects/{target}", type=kind, object=target, payload=None)

    def read(self) -> None:
        self.client.read(self._object()[0])

    def read_content(self) -> None:
        target = self._object()[0]
        self.client.read(target)
        history = self.client.history(target)
        if history.ok and len(history.answer) > 1:
            self.client.payload(target, self.random.choice(history.answer[1:])["id"])

    def sync(self) -> None:
        if self.client.sync(1).ok:
            self._list([*TYPES, RECEIPT])
            self.read()

    def pin(self) -> None:
        target, kind = self._object()
        if len(self.pins) > 3:
            target = self.pins.pop(0)
            self.client.insist("unpin", "DELETE", f"/objects/{target}/pin", object=target)
        elif kind != RECEIPT and self.client.insist("pin", "PUT", f"/objects/{target}/pin", object=target).ok:
            self.pins.append(target)
        self.client.read(target)

    def leave_receipt(self) -> None:
        self.client.select([*self.types, RECEIPT])
        self.create(RECEIPT, 500)
        self.client.select(self.types)

    def reselect(self) -> None:
        self.types = self.random.sample(TYPES, self.random.randrange(len(TYPES) + 1))
        self.client.select(self.types)
        self._list(TYPES)

    def _list(self, kinds: list[str]) -> None:
        """Less often as the space grows, or lists would be most of the record."""
        if self.random.randrange(len(self.known)) < 300:
            self.client.objects(self.random.choice(kinds))

    def put(self) -> None:
        body, described = self.patch()
        self.client.command("write", "put", "-", "--type", "order", given=body, type="order", **described)

    def use_command_line(self) -> None:
        self.put()
        self.client.command("sync", "sync", "--timeout", "1")
        target = self._object()[0]
        self.client.command("read", "get", target, object=target)

    def send_bad_input(self) -> None:
        method, path, body = self.random.choice(BAD_INPUT)
        self.client.call("bad", method, path, body, request=f"{method} {path} {body!r}")
