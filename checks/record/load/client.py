"""Makes requests over a device's HTTP API, and records each with its answer."""

import http.client
import itertools
import json
import time
from random import Random
from typing import Any
from urllib.parse import urlencode

from load.world import World
from processes import HOST, Device, Trickle
from record import Json, sha
from waits import NO_ANSWER

Answer = tuple[int, Any]
NOT_SENT = -1
BUSY_TYPES = ["order"] * 4 + ["cust", "cust", "photo", "photo", "read", "read", "memo", "form", "sign"]


def slim(part: Any) -> Any:
    """The padding of large patches is recorded by its hash, and objects of the type `bulk` are left out."""
    if isinstance(part, dict):
        if "objects" in part:
            objects = part["objects"]
            part = part | {"objects": [it for it in objects if it["type"] != "bulk"], "count": len(objects)}
        has_no_values = ("objects" in part and "left" not in part) or ("changes" in part and "value" not in part)
        return part if has_no_values else {name: slim(value) for name, value in part.items()}
    if isinstance(part, list):
        return [slim(item) for item in part]
    if isinstance(part, str) and len(part) > 3000:
        return json.dumps(slim(json.loads(part))) if part[0] == "{" else sha(part.encode())
    return part


class Client:
    """One thread's connection."""

    def __init__(self, world: World, device: Device, space: int) -> None:
        self.world, self.device, self.space = world, device, space
        self.dice, self.hearsay = Random(world.dice.random()), world.hearsay[space]
        self.base = f"/v1/spaces/{world.all_spaces[space]}"
        self._connection = http.client.HTTPConnection(HOST, device.http_port, timeout=150)
        self._learnt_heads: dict[str, list[str]] = {}

    def call(self, kind: str, method: str, path: str, body: Any = None, q: Json | None = None, **query: Any) -> Answer:
        """The record gets `q` besides the query."""
        query = {name: value for name, value in query.items() if value is not None}
        url = (path if path.startswith("/v1") else self.base + path) + ("?" + urlencode(query) if query else "")
        began = time.time()
        try:
            status, reply = self.exchange(method, url, body)
        except NO_ANSWER as error:
            self._connection.close()
            if isinstance(error, ConnectionRefusedError):
                time.sleep(0.1)
                return NOT_SENT, None
            status, reply = 0, repr(error)
        asked = slim(query | (q or {}))
        self.world.record.add(kind, d=self.device.name, s=self.space, t0=began, q=asked, st=status, r=slim(reply))
        return status, reply

    def exchange(self, method: str, url: str, body: Any = None) -> Answer:
        """Records nothing. A body that is a `str` is JSON already."""
        headers = dict(self.device.headers)
        if isinstance(body, bytes):
            headers["Content-Type"] = "application/octet-stream"
            if len(body) > 30_000 and "crowd" in self.world.parts:
                body = Trickle(body).pieces()
        elif isinstance(body, str):
            headers["Content-Type"], body = "application/json", body.encode(errors="surrogateescape")
        elif body is not None:
            headers["Content-Type"], body = "application/json", json.dumps(body).encode()
        self._connection.request(method, url, body, headers)
        reply = self._connection.getresponse()
        raw = reply.read()
        is_json = (raw and "json" in reply.getheader("Content-Type", "")) or (raw[:1] == b"{" and raw.isascii())
        return reply.status, json.loads(raw) if is_json else sha(raw)

    def learn(self, object_id: str, whole: bool = False) -> None:
        """Reads what is new of a history, so that the record has the facts of every change."""
        since = self._learnt_heads.get(object_id, [])
        if whole or len(since) > 50:
            since = []
        path, after, changes = f"/objects/{object_id}/changes", None, []
        for page in itertools.count():
            asked, limit = {"o": object_id, "page": page}, self.dice.choice([40, 1000, 3000])
            status, reply = self.call(
                "hist", "GET", path, q=asked, since=",".join(since) or None, after=after, limit=limit
            )
            if status != 200:
                return
            changes += reply["changes"]
            if not (after := reply["next"]):
                break
        parents = {parent for change in changes for parent in change["parents"]}
        self._learnt_heads[object_id] = list({*since, *(change["id"] for change in changes)} - parents)
        for change in changes:
            is_due = change["id"] not in self.hearsay.read or self.dice.random() < 1 / (4 + len(changes))
            if change["size"] and is_due and self.payload(object_id, change["id"])[0] == 200:
                self.hearsay.read.add(change["id"])

    def pick(self) -> tuple[str, str | None]:
        """A type and one of its objects. The first few are hot, and so are the newest."""
        kind = self.dice.choice(BUSY_TYPES)
        ids, luck = self.hearsay.ids[kind], self.dice.random() / (2 if "churn" in self.world.parts else 1)
        if not ids:
            return kind, None
        if luck < 0.4 and kind in ("order", "cust", "memo"):
            return kind, ids[min(len(ids) - 1, int(self.dice.expovariate(0.8)))]
        if luck < 0.8:
            return kind, ids[-min(len(ids), 1 + int(self.dice.expovariate(0.25)))]
        return kind, self.dice.choice(ids[-150:])

    def get(self, object_id: str) -> Answer:
        return self.call("get", "GET", f"/objects/{object_id}", q={"o": object_id})

    def payload(self, object_id: str, change: str, is_refused: bool = False) -> Answer:
        asked = {"o": object_id, "c": change, "refused": is_refused}
        return self.call("pay", "GET", f"/objects/{object_id}/changes/{change}", q=asked)

    def objects(self, kind: str, **marks: bool) -> Answer:
        return self.call("list", "GET", "/objects", None, marks, type=kind, limit=10000, **{"with": "deleted"})

    def sync(self, timeout_ms: int) -> Answer:
        return self.call("sync", "POST", "/sync", timeout_ms=timeout_ms)

    def refused(self, **marks: bool) -> list[Json]:
        status, reply = self.call("refused", "GET", "/refused", None, marks, limit=10000)
        return list(reply["changes"]) if status == 200 else []
