"""Nodes and devices, as separate processes. Each case has a network of its own, so all ports are free."""

import base64
import contextlib
import copy
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from waits import NEVER, NO_ANSWER, need, now, shell, until

HOST = "127.0.0.1"
FIRST_NODE_PORT = 7400
Json = dict[str, Any]
Types = str | Sequence[str]
_numbers = itertools.count(20_000)


def noise(size: int) -> str:
    """Bytes that do not compress, as a batch takes them."""
    return base64.b64encode(os.urandom(size)).decode()


class Trickle(bytes):
    """Bytes that take half a second to send."""

    def pieces(self) -> Iterator[bytes]:
        step = len(self) // 10 + 1
        for start in range(0, len(self), step):
            time.sleep(0.05)
            yield self[start : start + step]


class Process:
    def __init__(self, program: Path, data: Path) -> None:
        self.program, self.data, self.name = program, data, data.name
        self.log_file = data.with_suffix(".log")
        self.http_port = self.group = next(_numbers)
        # The command that it is started under, such as `prlimit`.
        self.prefix: list[object] = []
        self.environment: dict[str, str] = {}
        self.headers: dict[str, str] = {}
        self._child: subprocess.Popen[bytes] | None = None

    def spawn(self, *words: object) -> None:
        line = [str(word) for word in (*self.prefix, self.program, *words)]
        with self.log_file.open("ab") as log:
            environment = os.environ | self.environment
            self._child = subprocess.Popen(line, stdout=log, stderr=log, env=environment, group=self.group)

    @property
    def pid(self) -> int:
        assert self._child
        return self._child.pid

    def is_running(self) -> bool:
        return self._child is not None and self._child.poll() is None

    def exit_code(self) -> int:
        """Waits until it has ended."""
        assert self._child
        return self._child.wait(120)

    def send(self, number: signal.Signals) -> None:
        if self._child:
            self._child.send_signal(number)

    def kill(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send(number)
        self.resume()
        if self._child:
            self._child.wait(90)

    def stop(self) -> None:
        self.kill(signal.SIGTERM)

    def pause(self) -> None:
        self.send(signal.SIGSTOP)

    def resume(self) -> None:
        self.send(signal.SIGCONT)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    def has_logged(self, words: str) -> bool:
        return words in self.log_file.read_text(errors="replace")

    def cpu_seconds(self) -> float:
        user, system = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def memory_mb(self) -> int:
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{self.pid}/status").read_text().splitlines():
                if line.startswith("RssAnon"):
                    return int(line.split()[1]) >> 10
        return 0

    @contextlib.contextmanager
    def faulty_fsyncs(self, fault: str) -> Iterator[None]:
        """Has strace inject a fault, such as `delay_enter=3s`, into each fsync."""
        calls = "fsync,fdatasync"
        line = ["strace", "-fqq", "-o/dev/null", f"-etrace={calls}", f"-einject={calls}:{fault}", f"-p{self.pid}"]
        with subprocess.Popen(line) as tracer:
            try:
                time.sleep(1)
                need(tracer.poll() is None, "strace has attached")
                yield
            finally:
                tracer.kill()

    def call(self, method: str, path: str, body: object = None, timeout: float = 400) -> tuple[int, Any]:
        headers, data = dict(self.headers), None
        if isinstance(body, bytes):
            headers["Content-Type"], data = "application/octet-stream", body
        elif body is not None:
            headers["Content-Type"], data = "application/json", json.dumps(body).encode()
        with contextlib.closing(http.client.HTTPConnection(HOST, self.http_port, timeout=timeout)) as connection:
            connection.request(method, path, body.pieces() if isinstance(body, Trickle) else data, headers)
            reply = connection.getresponse()
            raw = reply.read()
            return reply.status, json.loads(raw) if raw and "json" in reply.getheader("Content-Type", "") else raw

    def ok(self, method: str, path: str, body: object = None) -> Any:
        status, reply = self.call(method, path, body)
        need(status < 300, f"{self.name} takes {method} ...{path[-50:]}: {status} {str(reply)[:200]}")
        return reply


class Node(Process):
    def __init__(self, program: Path, data: Path, cluster: Path, index: int, flags: Sequence[object]) -> None:
        super().__init__(program, data)
        self.index, self.flags = index, list(flags)
        self.address = f"{HOST}:{FIRST_NODE_PORT + index}"
        self.map, self.key = cluster / "cluster.toml", cluster / f"node-{index}.key"

    def start(self, *more: object) -> None:
        threads = [] if "--threads" in self.flags else ["--threads", 2]
        files = ["--cluster", self.map, "--key", self.key, "--data", self.data]
        self.spawn("node", "run", *files, "--http", f"{HOST}:{self.http_port}", *threads, *self.flags, *more)

    def restart(self) -> None:
        self.stop()
        self.start()

    def ask(self, path: str) -> tuple[int, Any]:
        """The status is 0 if it does not answer."""
        try:
            return self.call("GET", path, timeout=8)
        except NO_ANSWER as error:
            return 0, repr(error)

    def is_ready(self) -> bool:
        return self.ask("/readyz")[0] == 200

    def space(self, space: str) -> Json:
        status, reply = self.ask(f"/v1/spaces/{space}")
        return reply if status == 200 else {}

    def digest(self, space: str) -> str | None:
        return self.space(space).get("digest")

    def metric(self, name: str) -> float:
        rows = [line.rsplit(" ", 1) for line in self.ok("GET", "/metrics").decode().splitlines()]
        return sum(float(row[-1]) for row in rows if row[0].split("{")[0] == f"instep_{name}")

    def back_up(self) -> None:
        """As the manual has it. The node is stopped meanwhile."""
        self.stop()
        shell(self.program, "verify", self.data)
        shell("tar", "-C", self.data.parent, "-cf", self.log_file.with_suffix(".tar"), self.data.name)
        self.start()

    def restore(self) -> None:
        self.wipe()
        shell("tar", "-C", self.data.parent, "-xf", self.log_file.with_suffix(".tar"))


class Device(Process):
    """Its calls go to one space. `at` gives a handle for calls to another."""

    def __init__(self, program: Path, data: Path, cluster_file: Path, space: str, *options: str) -> None:
        super().__init__(program, data)
        self.id = shell(program, "device", "init", data, "--cluster", cluster_file, *options)
        self.headers = {"Authorization": "Bearer " + (data / "token").read_text().strip()}
        self.base = f"/v1/spaces/{space}"

    def at(self, space: str) -> "Device":
        handle = copy.copy(self)
        handle.base = f"/v1/spaces/{space}"
        return handle

    def start(self) -> None:
        self.spawn("device", "run", self.data, "--http", f"{HOST}:{self.http_port}")
        until(self._is_listening, f"{self.name} listens", pause=0.02)

    def _is_listening(self) -> bool:
        need(self.is_running(), f"{self.name} starts")
        with socket.create_connection((HOST, self.http_port)):
            return True

    def restart(self) -> None:
        self.stop()
        self.start()

    def wake(self) -> None:
        self.ok("POST", "/v1/wake")

    def select(self, types: Types) -> None:
        self.ok("PUT", self.base, {"types": types})

    def status(self) -> Json:
        status: Json = self.ok("GET", self.base)
        return status

    def held(self, kind: str) -> int:
        return int(self.status()["by_type"].get(kind, {}).get("present", 0))

    def syncs(self, seconds: float) -> bool:
        """Whether `sync` returns in that time."""
        return self.call("POST", f"{self.base}/sync?timeout_ms={int(seconds * 1000)}", timeout=seconds + 60)[0] == 200

    def sync(self, seconds: float = 120) -> None:
        self.ok("POST", f"{self.base}/sync?timeout_ms={int(seconds * 1000)}")

    def is_saved(self) -> bool:
        return not self.status()["unsaved"]

    def flush(self, seconds: float = 120) -> None:
        until(self.is_saved, f"the writes of {self.name} are saved", seconds, 0.02)

    def create(self, kind: str, body: object, query: str = "") -> Json:
        written: Json = self.ok("POST", f"{self.base}/objects?type={kind}&{query}", body)
        return written

    def save(self, kind: str, body: object) -> Json:
        written = self.create(kind, body, "wait=saved&timeout_ms=100000")
        need(written["saved"], f"a write of {self.name} is saved")
        return written

    def time_to_save(self, kind: str, body: object, limit: float) -> float:
        began = now()
        is_saved = self.create(kind, body, f"wait=saved&timeout_ms={int(limit * 1000)}")["saved"]
        return now() - began if is_saved else NEVER

    def edit(self, object_id: str, body: object, query: str = "") -> Json:
        written: Json = self.ok("POST", f"{self.base}/objects/{object_id}/changes?{query}", body)
        return written

    def batch(self, writes: Sequence[Json]) -> list[Json]:
        written: list[Json] = self.ok("POST", f"{self.base}/batch", {"writes": writes})["writes"]
        return written

    def fill(self, kind: str, count: int, size: int, step: int = 0) -> list[Json]:
        """Creates so many objects of so many random bytes, in batches of `step`, or else of up to 10 MiB."""
        step = step or max(1, min(5000, (10 << 20) // (size + 100)))
        sizes = [min(step, count - done) for done in range(0, count, step)]
        return [it for part in sizes for it in self.batch([{"type": kind, "bytes": noise(size)} for _ in range(part)])]

    def get(self, object_id: str) -> Json:
        """The object, or else the error."""
        reply: Json = self.call("GET", f"{self.base}/objects/{object_id}")[1]
        return reply

    def has(self, object_id: str) -> bool:
        return self.get(object_id).get("state") == "present"

    def pin(self, object_id: str) -> None:
        self.ok("PUT", f"{self.base}/objects/{object_id}/pin")
