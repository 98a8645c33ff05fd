"""The writes of an app. An *item* is one write: its type `t`, perhaps its object `o`, and what a batch takes."""

import base64
import itertools
import json
import os
import time
from urllib.parse import quote

from load.client import Client
from load.world import World
from processes import Device
from record import Json, sha

# Of a longer batch, only so many objects are read back.
FOLLOWED_UP = 12
_tokens = itertools.count()


def encoded(item: Json) -> Json:
    """As a batch takes it."""
    write = {name: value for name, value in item.items() if name not in ("t", "o")}
    if "bytes" in item:
        write["bytes"] = base64.b64encode(item["bytes"]).decode()
    return write | ({"object": item["o"]} if "o" in item else {"type": item["t"]})


def told(items: list[Json]) -> list[Json]:
    """As the record has them."""
    return [item | {"bytes": sha(item["bytes"])} if "bytes" in item else item for item in items]


class Writer(Client):
    def __init__(self, world: World, device: Device, space: int) -> None:
        super().__init__(world, device, space)
        self.keys: list[tuple[str, list[Json]]] = []
        self.written: list[Json] = []
        self.shown_heads: dict[str, list[str]] = {}
        self._rows: dict[str, Json] = {}

    def _token(self) -> str:
        """Each patch has one of its own in the field `w`."""
        return f"{self.device.name}x{self.space}x{next(_tokens)}"

    def _patch(self) -> Json:
        token, dice = self._token(), self.dice
        patch: Json = {"w": token, f"f{dice.randrange(5)}": dice.choice([token, token, token, None, 1])}
        if dice.random() < 0.2:
            patch["n"] = dice.choice([None, {"a": token}, {"b": token}, {"a": None}, [token]])
        if dice.random() < 0.04:
            patch["pad"] = os.urandom(dice.choice([8100, 9000, 30000])).hex()
        elif dice.random() < 0.7:
            patch["pad"] = None
        return patch

    def _blob(self) -> bytes:
        sizes = [100, 16384, 16385, 20000, 60000]
        if "thin" in self.world.parts:
            sizes += [3000, 200_000, 200_000, 1_200_000 if self.dice.random() < 0.3 else 70000]
        elif self.world.is_drilled:
            sizes += [128 << 10, 300_000, 1_200_000]
        return os.urandom(self.dice.choice(sizes))

    def _new(self, kind: str = "") -> Json:
        kind = kind or self.dice.choice(["order", "photo", "photo", "read", "read", "read", "memo"])
        item: Json = {"t": kind, "patch": self._patch()}
        if kind == "photo" or self.dice.random() < 0.08:
            item["bytes"] = self._blob()
        return item

    def _change(self) -> Json:
        kind, object_id = self.pick()
        if not object_id:
            return self._new()
        item: Json = {"t": kind, "o": object_id}
        item |= {"bytes": self._blob()} if self.dice.random() < 0.04 else {"patch": self._patch()}
        if self.dice.random() < 0.15 and object_id in self.shown_heads:
            item["parents"] = self.shown_heads[object_id]
        return item

    def _mixed(self, count: int) -> list[Json]:
        return [self._change() if self.dice.random() < 0.65 else self._new() for _ in range(count)]

    def _row(self) -> Json:
        dice = self.dice
        hot, recent = f"c{int(dice.expovariate(0.6))}", f"t{int(time.time() / 3) - dice.randrange(3)}"
        name = dice.choice([hot, recent])
        if name not in self._rows or dice.random() < 0.75:
            self._rows[name] = {field: dice.randrange(2) for field in ("p", "q", "f0") if dice.random() < 0.8}
        return {"t": "cust", "name": name, "patch": self._rows[name]}

    def _write(self, kind: str, path: str, body: object, items: list[Json], query: Json, reuses: bool = False) -> int:
        if kind != "batch" and self.dice.random() < 0.15:
            query = query | {"wait": "saved", "timeout_ms": self.dice.choice([20, 20, 300])}
        method = {"put": "PUT", "delete": "DELETE"}.get(kind, "POST")
        status, reply = self.call(kind, method, path, body, {"items": told(items), "reuse": reuses}, **query)
        if status in (200, 202):
            self._follow_up(items, reply.get("writes", [reply]))
        return status

    def _follow_up(self, items: list[Json], writes: list[Json]) -> None:
        if len(items) > FOLLOWED_UP and "o" in items[-1]:
            self.hearsay.read.update(write["change"] for write in writes)
        for item, write in zip(items[:FOLLOWED_UP], writes, strict=False):
            self.hearsay.add(item["t"], write["id"])
            self.written.append(write)
            if "bytes" in item:
                self.hearsay.markers[write["id"]].append(item["bytes"][40:64])
            self.learn(write["id"])
            if self.dice.random() < 0.3:
                self.get(write["id"])

    def _batch(self, items: list[Json], key: str | None = None) -> int:
        return self._write("batch", "/batch", {"writes": [encoded(item) for item in items]}, items, {"key": key})

    def _edit(self, item: Json) -> None:
        query = {"parents": ",".join(item.get("parents", ())) or None}
        self._write("edit", f"/objects/{item['o']}/changes", item.get("patch") or item["bytes"], [item], query)

    def _keyed(self, key: str, items: list[Json], reuses: bool = False) -> int:
        if len(items) > 1:
            return self._batch(items, key)
        body = items[0].get("patch") or items[0]["bytes"]
        return self._write("create", "/objects", body, items, {"type": items[0]["t"], "key": key}, reuses)

    def _put(self, item: Json) -> None:
        self._write("put", f"/named/{item['t']}/{quote(item['name'])}", item["patch"], [item], {})

    def create(self) -> None:
        item = self._new()
        query = {"type": item["t"]}
        if "bytes" in item:
            item["patch"].pop("pad", None)
            query["patch"] = json.dumps(item["patch"])
        self._write("create", "/objects", item.get("bytes", item["patch"]), [item], query)

    def create_under_retention(self) -> None:
        self._batch([self._new("read")])

    def edit(self) -> None:
        if "o" in (item := self._change()):
            self._edit(item)

    def edit_old(self) -> None:
        """Edits an object that is about due. It does so only in every other `keep`, so that periods expire too."""
        keep, now = self.world.options.keep, time.time()
        due = [it for it in self.hearsay.ids["read"] if 0.9 * keep < now - self.hearsay.born[it] < 1.4 * keep]
        if due and now // keep % 2:
            self._edit({"t": "read", "o": self.dice.choice(due), "patch": self._patch()})

    def delete(self) -> None:
        kind, object_id = self.pick()
        if object_id and object_id not in self.hearsay.ids[kind][:3]:
            self._write("delete", f"/objects/{object_id}", None, [{"t": kind, "o": object_id}], {})

    def batch(self) -> None:
        self._batch(self._mixed(self.dice.randint(2, 5)))

    def pair(self) -> None:
        self._batch([self._new("pa"), *self._mixed(self.dice.randrange(3)), self._new("pb")])

    def long_batch(self) -> None:
        readings = [{"t": "read", "patch": {"w": self._token()}} for _ in range(140)]
        self._batch([*self._mixed(2), *readings, self._new("pa"), self._new("pb")])

    def burst(self) -> None:
        kind, dice = self.dice.choice(["order", "cust"]), self.dice
        for hottest in self.hearsay.ids[kind][:1]:
            count = dice.choice([20, 150, 600])
            patches = [{"w": self._token(), f"g{dice.randrange(40)}": dice.randrange(99)} for _ in range(count)]
            self._batch([{"t": kind, "o": hottest, "patch": patch} for patch in patches])

    def keyed(self) -> None:
        kind, key = self.dice.choice(["form", "form", "read", "photo", "order", "memo"]), self._token()
        items = self._mixed(self.dice.choice([0, 0, 1, 3]))
        items.append({"t": kind, "bytes": self._blob()} if kind == "photo" else {"t": kind, "patch": self._patch()})
        if any(item["t"] == "read" for item in items):
            key += f"@{int(time.time() * 1000)}"
        self.keys.append((key, items))
        del self.keys[:-40]
        self._keyed(key, items)

    def repeat(self) -> None:
        if self.keys:
            key, items = self.keys[-min(len(self.keys), 1 + int(self.dice.expovariate(0.2)))]
            if self._keyed(key, items) == 200 and self.dice.random() < 0.15:
                self._keyed(key, [{"t": items[-1]["t"], "patch": self._patch()}], reuses=True)

    def put(self) -> None:
        self._put(self._row())

    def puts(self) -> None:
        rows = [self._row() for _ in range(3)]
        self._batch(list({row["name"]: row for row in rows}.values()))

    def sign(self) -> None:
        """All devices race for the same names."""
        slot, items = int(time.time() * 1.2), []
        for name in (f"s{slot}", f"s{slot + 1}"):
            row = {field: value for field, value in self._patch().items() if value is not None and field != "n"}
            items.append({"t": "sign", "name": name, "patch": row})
        if self.dice.random() < 0.8:
            self._put(items[0])
        else:
            self._batch(items)
