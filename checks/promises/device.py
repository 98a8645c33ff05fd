"""Real devices, and recorded calls to them over HTTP and the command line."""

import base64
import hashlib
import http.client
import threading
from contextlib import suppress
from typing import Any

from cluster import Cluster
from network import HOST, Port
from record import NO_ANSWER, OK, Entry, from_json, to_json
from rig import PATIENCE, Process, Stalled, wait_for

JSON = "application/json"
LONGEST_IDLE = 60
BYTES = "application/octet-stream"
STATUS_OF_EXIT = {0: OK, 2: 400, 3: 404, 4: 409, 5: 403}


def fingerprint(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()


class Device(Process):
    def __init__(self, cluster: Cluster, name: str, role: str, spaces: dict[str, str]) -> None:
        super().__init__(cluster.rig, name)
        self.http = Port()
        self.spaces = spaces
        self.cluster = cluster
        self.starts = 0
        self.id = self.rig.must("device", "init", self.data, "--cluster", cluster.file)
        self.token = (self.data / "token").read_text().strip()
        for space in spaces:
            self.grant(space, role)

    def grant(self, space: str, role: str, *options: str) -> None:
        with self.rig.during(self.name, "grant", space, id=self.id, role=role):
            self.cluster.space("grant", self.spaces[space], self.id, "--role", role, *options)

    def reinstate(self, space: str) -> None:
        # A run can begin on 0.8.0, where any grant does that.
        has_option = b"--reinstate" in self.rig.command("space", "grant", "--help").stdout
        self.grant(space, "writer", *["--reinstate"] * has_option)

    def revoke(self, space: str) -> None:
        with self.rig.during(self.name, "revoke", space):
            self.cluster.space("revoke", self.spaces[space], self.id)

    def start(self) -> None:
        self.spawn("device", "run", self.data, "--http", self.http)
        self.starts += 1
        client = Client(self, next(iter(self.spaces)))
        wait_for(f"{self.name} to answer", lambda: client.call("status", "GET", "").status != NO_ANSWER)


class Client:
    """Calls one device about one space, one call at a time."""

    def __init__(self, device: Device, space: str) -> None:
        self.device = device
        self.rig = device.rig
        self.space = space
        self.space_id = device.spaces[space]
        self._connection = http.client.HTTPConnection(HOST, device.http.number, timeout=PATIENCE + 10)
        self._starts = device.starts
        self._used = self.rig.now()

    def _record(self, op: str, start: float, status: int, asked: dict[str, Any], answer: Any) -> Entry:
        entry = Entry(self.device.name, self.space, op, start, self.rig.now(), status, asked, answer)
        self.rig.entries.append(entry)
        return entry

    def _request(self, method: str, path: str, body: bytes, media: str) -> http.client.HTTPResponse:
        if self._starts != (starts := self.device.starts) or self.rig.now() > self._used + LONGEST_IDLE:
            # The connection has gone with the last process or may be dropped as idle, and would lose this request.
            self._connection.close()
            self._starts = starts
        self._used = self.rig.now()
        headers = {"Authorization": f"Bearer {self.device.token}", "Content-Type": media}
        self._connection.request(method, f"/v1/spaces/{self.space_id}{path}", body, headers)
        return self._connection.getresponse()

    def _exchange(self, method: str, path: str, body: bytes, media: str) -> tuple[int, bytes]:
        try:
            response = self._request(method, path, body, media)
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return NO_ANSWER, b""

    def call(self, op: str, method: str, path: str, body: bytes = b"", media: str = JSON, **asked: Any) -> Entry:
        start = self.rig.now()
        status, data = self._exchange(method, path, body, media)
        answer = fingerprint(data) if op == "payload" and status == OK else from_json(data)
        return self._record(op, start, status, asked, answer)

    def insist(self, op: str, method: str, path: str, body: bytes = b"", **asked: Any) -> Entry:
        """Repeats a call until the device answers it."""
        tries: list[Entry] = []

        def answered() -> bool:
            tries.append(self.call(op, method, path, body, **asked))
            return tries[-1].status != NO_ANSWER

        wait_for(f"{self.device.name} to answer {op}", answered)
        return tries[-1]

    def command(self, op: str, *words: str, given: bytes = b"", **asked: Any) -> Entry:
        start = self.rig.now()
        where = ("--device", self.device.data, "--space", self.space_id)
        done = self.rig.command(*words, "--json", *where, given=given, binary=self.device.binary)
        answer: Any = from_json(done.stdout) if done.returncode == 0 else done.stderr.decode()
        answer = answer["objects"] if op == "list" and done.returncode == 0 else answer
        return self._record(op, start, STATUS_OF_EXIT.get(done.returncode, NO_ANSWER), asked | {"cli": True}, answer)

    def batch(self, writes: list[dict[str, Any]]) -> list[Entry]:
        """Records each write of the batch by itself. One with `data` has those bytes, and the others a `patch`."""

        def sent(write: dict[str, Any]) -> dict[str, Any]:
            where = {"object": write["object"]} if "object" in write else {"type": write["type"]}
            what = {"bytes": base64.b64encode(write["data"]).decode()} if "data" in write else {"patch": write["patch"]}
            return where | what

        start, entries = self.rig.now(), []
        status, data = self._exchange("POST", "/batch", to_json({"writes": list(map(sent, writes))}), JSON)
        answer = from_json(data)
        shared = {"batch": writes[0]["payload"], "types": sorted({write["type"] for write in writes})}
        for place, write in enumerate(writes):
            asked = {key: value for key, value in write.items() if key != "data"} | shared
            own = answer["writes"][place] if status == OK else answer
            entries.append(self._record("write", start, status, asked, own))
        return entries

    def pages(self, op: str, path: str, key: str, **asked: Any) -> Entry:
        """Reads a whole list, and records it as one entry."""
        start, after = self.rig.now(), ""
        items: list[Any] = []
        while True:
            status, data = self._exchange("GET", f"{path}limit=200{after}", b"", JSON)
            page = from_json(data)
            if status != OK:
                return self._record(op, start, status, asked, page)
            items += page[key]
            if page["next"] is None:
                return self._record(op, start, status, asked, items)
            after = f"&after={page['next']}"

    def listen(self, to_the_end: bool = True) -> None:
        """Gives this client over to recording events until the device stops."""
        stream = self._request("GET", "/events", b"", JSON)
        if to_the_end:
            self.rig.note(self.device.name, "listen", self.space)

        def record_events() -> None:
            with suppress(OSError, http.client.HTTPException):
                for line in stream:
                    if line.startswith(b"data:"):
                        self._record("event", self.rig.now(), OK, {}, from_json(line[5:]))

        threading.Thread(target=record_events, daemon=True).start()

    def read_everything(self) -> None:
        self.select("all")
        self.catch_up()
        for listed in self.objects().answer:
            self.read(listed["id"])
            history = self.history(listed["id"])
            for change in history.answer[1:] if history.ok else []:
                self.payload(listed["id"], change["id"])

    def wait_for_payload(self, target: str, change: str) -> None:
        wait_for(f"{self.device.name} to mend {change}", lambda: self.payload(target, change).ok)

    def select(self, types: list[str] | str) -> Entry:
        return self.insist("select", "PUT", "", to_json({"types": types}), types=types)

    def sync(self, seconds: float) -> Entry:
        return self.call("sync", "POST", f"/sync?timeout_ms={int(seconds * 1000)}")

    def catch_up(self) -> None:
        if not self.insist("sync", "POST", f"/sync?timeout_ms={int(PATIENCE * 1000)}").ok:
            raise Stalled(f"{self.device.name} does not catch up: {self.call('status', 'GET', '').answer}")

    def objects(self, kind: str | None = None) -> Entry:
        return self.pages("list", f"/objects?type={kind}&" if kind else "/objects?", "objects", type=kind)

    def read(self, target: str) -> Entry:
        return self.call("read", "GET", f"/objects/{target}", object=target)

    def history(self, target: str) -> Entry:
        return self.pages("history", f"/objects/{target}/changes?", "changes", object=target)

    def payload(self, target: str, change: str) -> Entry:
        return self.call("payload", "GET", f"/objects/{target}/changes/{change}", object=target, change=change)

    def refused(self) -> None:
        listed = self.pages("refused", "/refused?", "changes")
        for change in listed.answer if listed.ok else []:
            self.payload(change["object"], change["id"])

    def wait_until_nothing_is_unsaved(self) -> None:
        what = f"{self.device.name}'s writes to be saved or refused"
        wait_for(what, lambda: self.insist("status", "GET", "").answer["unsaved"] == 0)
