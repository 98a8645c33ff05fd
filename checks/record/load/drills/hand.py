"""The recorded requests that a drill makes of one device in one space."""

import contextlib
import http.client
import json
import os
import subprocess
import time
from collections.abc import Sequence

from load.client import Answer, slim
from load.drills.patience import PATIENCE, PATIENCE_MS, wait_for
from load.writer import Writer, encoded, told
from processes import HOST, Process
from record import Json
from waits import NO_ANSWER, aside, need

# No device holds this type in a depot, so none can give back what the nodes have lost.
RECEIPT = "memo"
# The type of the guests' own objects in a depot.
JOURNAL = "form"
LARGE_BYTES = 1_200_000
STATUS_OF_EXIT = {0: 200, 2: 400, 3: 404, 4: 409, 5: 403}
SIZES = [40, 3000, 16 << 10, (16 << 10) + 1, 128 << 10, 300_000, LARGE_BYTES]


def run_as(process: Process, *words: object, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    """Runs a command with the program of a process, and behind the same cuts."""
    line = [str(word) for word in (process.program, *words)]
    return subprocess.run(line, input=given, capture_output=True, timeout=PATIENCE, group=process.group)


class Hand(Writer):
    def exchange(self, method: str, url: str, body: object = None) -> Answer:
        # The device may have been restarted, or have dropped an idle connection.
        self._connection.close()
        return super().exchange(method, url, body)

    def insist(self, kind: str, method: str, path: str, body: object = None) -> Json:
        status, reply = self.call(kind, method, path, body, body if isinstance(body, dict) else None)
        need(status in (200, 202), f"{self.device.name} takes {method} {path}: {status} {reply}")
        return dict(reply)

    def choose(self, types: Sequence[str] | str, on_demand: Sequence[str] = ()) -> None:
        self.insist("select", "PUT", "", {"types": types} | ({"on_demand": on_demand} if on_demand else {}))

    def state(self) -> Json:
        return self.insist("status", "GET", "")

    def catch_up(self) -> None:
        status, reply = self.sync(PATIENCE_MS)
        need(status == 200, f"{self.device.name} catches up: {reply}")

    def await_verdicts(self) -> None:
        wait_for(f"the writes of {self.device.name} are saved or refused", lambda: not self.state()["unsaved"])

    def item(self, kind: str, size: int = 0, object_id: str = "") -> Json:
        """A small patch, or so many bytes."""
        patch = {"w": self._token(), f"f{self.dice.randrange(5)}": self.dice.randrange(99)}
        content: Json = {"bytes": os.urandom(size)} if size else {"patch": patch}
        return {"t": kind, **content} | ({"o": object_id} if object_id else {})

    def send(self, item: Json, wait_ms: int = 0, must: str | None = None) -> Json:
        """Gives the reply. The rules hold the write to what it `must`: `save`, `be refused` or `fail`."""
        query: Json = {"wait": "saved", "timeout_ms": wait_ms} if wait_ms else {}
        if "o" in item:
            kind, path = "edit", f"/objects/{item['o']}/changes"
            query["parents"] = ",".join(item.get("parents", ())) or None
        else:
            kind, path = "create", "/objects"
            query["type"] = item["t"]
        asked = {"items": told([item]), "reuse": False, "must": must}
        reply = self.call(kind, "POST", path, item.get("patch") or item["bytes"], asked, **query)[1]
        need(isinstance(reply, dict), f"{self.device.name} answers a write: {reply}")
        return dict(reply)

    def save(self, item: Json) -> Json:
        reply = self.send(item, PATIENCE_MS, must="save")
        need(reply.get("saved"), f"a write of {self.device.name} is saved: {reply}")
        return reply

    def send_all(self, items: list[Json]) -> list[str]:
        """In one batch. Gives the ids of the objects."""
        body, asked = {"writes": [encoded(item) for item in items]}, {"items": told(items), "reuse": False}
        status, reply = self.call("batch", "POST", "/batch", body, asked)
        need(status in (200, 202), f"{self.device.name} takes a batch: {reply}")
        return [write["id"] for write in reply["writes"]]

    def read_refused(self, **marks: bool) -> None:
        for change in self.refused(**marks):
            self.payload(change["object"], change["id"], is_refused=True)

    def command(self, *words: object, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        where = ("--device", self.device.data, "--space", self.world.all_spaces[self.space])
        return run_as(self.device, *words, "--json", *where, given=given)

    def call_by_command(self, kind: str, words: list[object], asked: Json, given: bytes = b"") -> None:
        """Records a command as the request that it stands for."""
        began, done = time.time(), self.command(*words, given=given)
        complaint = {"error": "command", "message": done.stderr.decode()}
        reply = complaint if done.returncode else slim(json.loads(done.stdout))
        answer = {"st": STATUS_OF_EXIT.get(done.returncode, 0), "r": reply}
        self.world.record.add(kind, d=self.device.name, s=self.space, t0=began, q=asked, **answer)

    def put_by_command(self) -> None:
        item = self.item("order")
        asked = {"type": "order", "items": [item], "reuse": False}
        self.call_by_command("create", ["put", "-", "--type", "order"], asked, json.dumps(item["patch"]).encode())

    def listen(self) -> None:
        """Records one unbroken stream of events, until the device stops."""
        connection = http.client.HTTPConnection(HOST, self.device.http_port)
        connection.request("GET", f"{self.base}/events", None, self.device.headers)
        stream, member = connection.getresponse(), {"d": self.device.name, "s": self.space}
        self.world.record.add("listen", **member)

        def record_events() -> None:
            with contextlib.closing(connection), contextlib.suppress(*NO_ANSWER, ValueError):
                for line in stream:
                    if line.startswith(b"data:") and (event := json.loads(line[5:]))["event"] != "progress":
                        self.world.record.add("events", **member, st=200, q={}, r=[event | {"t": time.time()}])

        aside(record_events)

    def leave_receipt(self, size: int) -> tuple[str, bytes]:
        """Gives the id and the bytes of a saved object that no device holds."""
        item = self.item(RECEIPT, size)
        self.choose([RECEIPT])
        object_id = self.save(item)["id"]
        self.choose([])
        self.catch_up()
        wait_for(f"{self.device.name} lets go", lambda: not self.get(object_id)[1]["held_heads"])
        return object_id, item["bytes"]
