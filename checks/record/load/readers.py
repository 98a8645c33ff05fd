"""The threads that only read, beside an app."""

import contextlib
import http.client
import json
import time
from random import Random

from load.client import Client
from processes import HOST
from record import TYPES, Json
from waits import NO_ANSWER


class Syncer(Client):
    """Syncs, and then reads."""

    def step(self, dice: Random) -> None:
        if self.sync(dice.choice([300, 3000, 8000]))[0] != 200:
            return
        for _ in range(4):
            if object_id := self.pick()[1]:
                self.get(object_id)
        if dice.random() < 0.7:
            self.objects(dice.choice([*TYPES, "read", "read", "read"]))


class Watcher(Client):
    """A live list."""

    _after: str | None = None

    def step(self, _: Random) -> None:
        body = {"sql": 'SELECT count(*), sum(unicode(id)) FROM "order"', "after": self._after}
        status, reply = self.call("watch", "POST", "/query", body, q={"after": self._after}, timeout_ms=8000)
        self._after = reply["next"] if status == 200 else None


class Office(Client):
    """Follows the feed of all spaces."""

    _cursor: str | None = None

    def step(self, _: Random | None = None) -> bool:
        """Whether it has reached the end."""
        query: Json = {"after": self._cursor, "limit": 1000, "timeout_ms": 200, "with": "value"}
        status, reply = self.call("all", "GET", "/v1/changed", **query)
        if status in (200, 410):
            self._cursor = reply.get("next")
        return status == 200 and not reply["more"] and not reply["objects"]


class Listener(Client):
    """Follows a space's events, and resumes every few seconds."""

    _last = ""

    def step(self, _: Random) -> None:
        connection, began = http.client.HTTPConnection(HOST, self.device.http_port, timeout=2), time.time()
        events = []
        with contextlib.closing(connection), contextlib.suppress(*NO_ANSWER):
            query = f"?after={self._last}" if self._last else ""
            connection.request("GET", f"{self.base}/events{query}", None, self.device.headers)
            reply, place, event = connection.getresponse(), "", None
            while reply.status == 200 and time.time() < began + 4:
                line = reply.readline().decode()
                if not line.endswith("\n"):
                    break
                if line.startswith("id:"):
                    place = line[3:].strip()
                elif line.startswith("data:"):
                    event = json.loads(line[5:])
                elif line == "\n" and event:
                    if event.get("type") != "bulk" and event["event"] != "progress":
                        events.append(event | {"t": time.time()})
                    self._last, event = place, None
        if events:
            self.world.record.add("events", d=self.device.name, s=self.space, t0=began, st=200, q={}, r=events)
