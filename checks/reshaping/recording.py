"""Tablets whose requests and answers are recorded, and the promises that the record is held against.

None of them keeps any content, so none can give back what the nodes have lost.
"""

import base64
import hashlib
import json
import os
import random
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator

from cluster import Cluster, Json, expect, until
from load import PATIENCE, Tablet

HEADS_ONLY: Json = {"types": [], "on_demand": ["order"]}
# The last is a large payload, and still short enough to be listed.
SIZES = [40, 3000, 3000, 40_000]


class Record:
    def __init__(self) -> None:
        self.entries: list[Json] = []

    def add(self, op: str, start: float, **facts: object) -> None:
        self.entries.append({"op": op, "start": start, "end": time.monotonic(), **facts})

    def of(self, op: str, space: str) -> list[Json]:
        return [entry for entry in self.entries if entry["op"] == op and entry["space"] == space]

    def counts(self) -> Counter[str]:
        return Counter(entry["op"] for entry in self.entries)

    def breaches(self, space: str) -> Iterator[str]:
        saves, shown = self.of("save", space), set[str]()
        for sync in self.of("sync", space):
            shown.update(sync["new"])
            if missed := [save for save in saves if save["end"] < sync["start"] and save["id"] not in shown]:
                yield f"{sync} has missed {missed[0]}"
            if sync["gone"]:
                yield f"a tablet has gone backwards: {sync}"
        for guest in self.of("revoked", space):
            if guest["status"] != 403:
                yield f"a revoked tablet's write was not refused: {guest}"
            if any(save["start"] > guest["start"] and save["id"] in guest["shown"] for save in saves):
                yield f"a revoked tablet was sent a later write: {guest}"
        for audit in self.of("audit", space):
            if differing := audit["hashes"].items() ^ {save["id"]: save["hash"] for save in saves}.items():
                yield f"{audit['tablet']} has other objects in {space} than were saved: {sorted(differing)[:3]}"


class Crew:
    def __init__(self, cluster: Cluster, spaces: int, record: Record) -> None:
        self.cluster, self.record = cluster, record
        self.spaces = [cluster.run("space", "create", f"depot {number}", *cluster.admin) for number in range(spaces)]
        self.writer, self.reader = (self.enrol(name) for name in ("writer", "reader"))
        self.is_over = threading.Event()

    def enrol(self, name: str) -> Tablet:
        tablet = Tablet(self.cluster, name, self.spaces, HEADS_ONLY)
        for space in self.spaces:
            tablet.sync(space)
        return tablet

    def keep_writing(self, space: str, pause: float) -> None:
        while not self.is_over.wait(pause):
            data, start = os.urandom(random.choice(SIZES)), time.monotonic()
            written = self.writer.call("POST", f"spaces/{space}/objects?type=order&wait=saved&{PATIENCE}", data)
            expect(written["saved"], f"a write to {space} is not saved")
            self.record.add("save", start, space=space, id=written["id"], hash=hashlib.sha256(data).hexdigest())

    def keep_reading(self, space: str, pause: float) -> None:
        before = set[str]()
        while not self.is_over.wait(2 * pause):
            start = time.monotonic()
            self.reader.sync(space)
            shown = {item["id"] for item in self.reader.listed(space, "objects")}
            self.record.add("sync", start, space=space, new=list(shown - before), gone=list(before - shown))
            before = shown

    def try_as_revoked(self, guest: Tablet, since: float) -> None:
        for space in self.spaces:
            status, answer = guest.ask("POST", f"spaces/{space}/objects?type=order&wait=saved&{PATIENCE}", b"late")
            shown = [item["id"] for item in guest.listed(space, "objects")]
            self.record.add("revoked", since, space=space, status=status, answer=answer, shown=shown)

    def audit(self, tablet: Tablet) -> None:
        for space, owners in self.cluster.owners().items():
            start = time.monotonic()
            tablet.call("PUT", f"spaces/{space}", {"types": "all"})
            self._await_digest(space, owners, tablet.sync(space)["digest"])
            data = {item["id"]: base64.b64decode(item["bytes"]["data"]) for item in tablet.listed(space, "contents")}
            hashes = {name: hashlib.sha256(payload).hexdigest() for name, payload in data.items()}
            self.record.add("audit", start, space=space, tablet=tablet.folder.name, hashes=hashes)
        tablet.stop()

    def _await_digest(self, space: str, owners: list[int], digest: str) -> None:
        def digests() -> Iterator[str]:
            for tablet in (self.writer, self.reader):
                yield tablet.call("GET", f"spaces/{space}")["digest"]
            for owner in owners:
                direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                with direct.open(f"http://{self.cluster.pages[owner]}/v1/spaces/{space}") as reply:
                    yield json.load(reply)["digest"]

        until(lambda: set(digests()) == {digest}, f"all digests of {space} agree", 60)
