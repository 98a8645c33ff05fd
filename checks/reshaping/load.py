"""Tablets that write and read all the time, and the checks of what they are told."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import Cluster, Json, expect, until

PATIENCE = "timeout_ms=120000"
SPACES_PER_TABLET = 16


class Tablet:
    def __init__(self, cluster: Cluster, name: str, spaces: list[str], selection: Json | None = None) -> None:
        self.cluster, self.folder, self.spaces = cluster, cluster.work / name, spaces
        self.address = cluster.new_address()
        device = cluster.run("device", "init", self.folder, "--cluster", cluster.file)
        self.token = (self.folder / "token").read_text().strip()
        self.start()
        for space in spaces:
            cluster.run("space", "grant", space, device, "--role=writer", *cluster.admin)
            self.call("PUT", f"spaces/{space}", selection or {"types": "all"})

    def start(self) -> None:
        self.process = self.cluster.spawn(self.folder.name, "device", "run", self.folder, "--http", self.address)
        until(self._answers, f"{self.folder.name} listens")

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def _answers(self) -> bool:
        with contextlib.suppress(ConnectionError):
            return bool(self.call("GET", "device"))
        return False

    def ask(self, method: str, route: str, body: object = None) -> tuple[int, Any]:
        media = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": media}
        data = body if body is None or isinstance(body, bytes) else json.dumps(body)
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=150)) as connection:
            connection.request(method, f"/v1/{route}", data, headers)
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())

    def call(self, method: str, route: str, body: object = None) -> Any:
        status, answer = self.ask(method, route, body)
        expect(status < 300, f"{self.folder.name}: {method} {route} gives {answer}")
        return answer

    def sync(self, space: str) -> Json:
        status: Json = self.call("POST", f"spaces/{space}/sync?{PATIENCE}")
        return status

    def listed(self, space: str, what: str) -> Iterator[Json]:
        after = ""
        while True:
            page = self.call("GET", f"spaces/{space}/{what}?type=order{after}")
            yield from page["objects"]
            if not page["next"]:
                return
            after = f"&after={page['next']}"

    def contents(self, space: str) -> dict[str, Json]:
        return {item["id"]: item["json"] for item in self.listed(space, "contents")}


class Load:
    """Each space has one tablet that writes, and another that must see each write once that is saved."""

    def __init__(self, cluster: Cluster, spaces: int) -> None:
        self.cluster = cluster
        ids = [cluster.run("space", "create", f"depot {number}", *cluster.admin) for number in range(spaces)]
        shares = [ids[at : at + SPACES_PER_TABLET] for at in range(0, spaces, SPACES_PER_TABLET)]
        self.writers = [Tablet(cluster, f"writer-{at}", share) for at, share in enumerate(shares)]
        self.readers = [Tablet(cluster, f"reader-{at}", share) for at, share in enumerate(shares)]
        # By space, each object that has been confirmed as saved, with its value.
        self.saved: dict[str, list[tuple[str, Json]]] = {space: [] for space in ids}
        self._numbers = itertools.count()

    def fill(self, largest_bytes: int) -> None:
        """The n-th space gets an n-th of what the first does."""
        for rank, (writer, space) in enumerate(((it, space) for it in self.writers for space in it.spaces), 1):
            count = largest_bytes // rank // 4000 + 1
            for done in range(0, count, 500):
                values = [{"text": base64.b64encode(os.urandom(3000)).decode()} for _ in range(min(500, count - done))]
                batch = {"writes": [{"type": "order", "patch": value} for value in values]}
                written = writer.call("POST", f"spaces/{space}/batch", batch)["writes"]
                writer.sync(space)
                self.saved[space] += zip((write["id"] for write in written), values, strict=True)

    @contextlib.contextmanager
    def running(self, pause: float) -> Iterator[list[tuple[float, float]]]:
        """Gives a list that fills with how long each save took, and when it began."""
        is_over, times = threading.Event(), list[tuple[float, float]]()

        def repeat(step: Callable[[Tablet, str], object], tablet: Tablet, spaces: list[str]) -> None:
            for space in itertools.takewhile(lambda _: not is_over.wait(pause), itertools.cycle(spaces)):
                step(tablet, space)

        def save(writer: Tablet, space: str) -> None:
            value, began = {"number": next(self._numbers)}, time.monotonic()
            written = writer.call("POST", f"spaces/{space}/objects?type=order&wait=saved&{PATIENCE}", value)
            expect(written["saved"], f"a write to {space} is not saved")
            times.append((time.monotonic() - began, began))
            self.saved[space].append((written["id"], value))

        with ThreadPoolExecutor(len(self.saved) + len(self.readers)) as pool:
            loops = [pool.submit(repeat, save, writer, [space]) for writer in self.writers for space in writer.spaces]
            loops += [pool.submit(repeat, self._read_the_last, reader, reader.spaces) for reader in self.readers]
            try:
                yield times
            finally:
                is_over.set()
            for loop in loops:
                loop.result()

    def _read_the_last(self, reader: Tablet, space: str) -> None:
        last, value = self.saved[space][-1]
        reader.sync(space)
        seen = reader.call("GET", f"spaces/{space}/objects/{last}")
        expect(seen["value"] == value, f"after a sync, a saved object of {space} reads as {seen}")

    def catch_up(self) -> None:
        for tablet in self.writers + self.readers:
            for space in tablet.spaces:
                tablet.sync(space)

    def check_all(self) -> None:
        """A new tablet gets from the cluster exactly what was saved, and the digest that the writer has."""
        for writer in self.writers:
            witness = Tablet(self.cluster, f"witness-{next(self._numbers)}", writer.spaces)
            for space in writer.spaces:
                expect(witness.sync(space)["digest"] == writer.sync(space)["digest"], f"the digests of {space} differ")
                expect(witness.contents(space) == dict(self.saved[space]), f"{space} has other objects than were saved")
            witness.stop()
