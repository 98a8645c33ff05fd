"""A real S3 server on the case's own loopback, and a gateway before it that can fail."""

import contextlib
import http.client
import json
import shutil
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from processes import HOST, Process
from rig import Rig
from waits import need, until

S3_PORT, FILER_PORT, MASTER_PORT, GATEWAY_PORT = 8333, 8888, 9333, 8400
KEYS = {"AWS_ACCESS_KEY_ID": "writer", "AWS_SECRET_ACCESS_KEY": "writer-secret"}
READERS_KEYS = {"AWS_ACCESS_KEY_ID": "reader", "AWS_SECRET_ACCESS_KEY": "reader-secret"}
URL = "s3://backups/prod"


def endpoint(port: int) -> dict[str, str]:
    return {"AWS_ENDPOINT_URL": f"http://{HOST}:{port}"}


def _gives(port: int, path: str) -> bool:
    with contextlib.closing(http.client.HTTPConnection(HOST, port, timeout=60)) as connection:
        connection.request("GET", path)
        return connection.getresponse().status == 200


class Bucket(Process):
    """SeaweedFS, with the empty bucket `backups`. Its filer shows what is stored, unfinished uploads included."""

    def __init__(self, rig: Rig) -> None:
        program = shutil.which("weed")
        need(program, "SeaweedFS is on PATH")
        super().__init__(Path(str(program)), rig.folder / "bucket")
        rig.processes.append(self)
        self.http_port = FILER_PORT
        # It has sockets with fixed names in /tmp, by which the servers of two cases would reach each other.
        self.prefix = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs own /tmp && exec "$@"', "sh"]
        self.data = Path("/dev/shm/bucket")
        self.data.mkdir()
        rights = ((KEYS, ["Read", "List", "Write"]), (READERS_KEYS, ["Read", "List"]))
        identities = [
            {"name": key, "credentials": [{"accessKey": key, "secretKey": secret}], "actions": actions}
            for keys, actions in rights
            for key, secret in [keys.values()]
        ]
        (self.data / "s3.json").write_text(json.dumps({"identities": identities}))
        self.spawn(
            *("server", f"-dir={self.data}", f"-ip={HOST}", "-master.telemetry=false", "-master.raftHashicorp"),
            *("-volume.max=100", "-volume.minFreeSpace=0", "-s3", f"-s3.config={self.data}/s3.json"),
            "-s3.port.iceberg=0",
        )
        self.headers = {"Accept": "application/json"}
        until(lambda: self.call("POST", "/buckets/backups/")[0] < 300, "the bucket is made", 90, 0.3)
        until(lambda: _gives(S3_PORT, "/healthz"), "it serves S3")
        # It makes no volume in its first 15 s, and a write would wait for that.
        until(lambda: _gives(MASTER_PORT, "/vol/grow?collection=backups&count=2"), "it takes writes", 90, 0.3)

    def paths(self, folder: str = "prod") -> list[str]:
        """All objects below a folder. That of unfinished uploads is `.uploads`."""
        status, listing = self.call("GET", f"/buckets/backups/{folder}/?limit=100000")
        found: list[str] = []
        for entry in (listing["Entries"] or []) if status == 200 else []:
            path = entry["FullPath"].removeprefix("/buckets/backups/")
            found += self.paths(path) if entry["Mode"] >> 31 else [path]
        return found

    def read(self, path: str) -> bytes:
        content: bytes = self.ok("GET", f"/buckets/backups/{path}")
        return content

    def write(self, path: str, content: bytes) -> None:
        self.ok("PUT", f"/buckets/backups/{path}", content)

    def remove(self, path: str) -> None:
        self.ok("DELETE", f"/buckets/backups/{path}")


class Gateway:
    """Passes requests on to the bucket. Each hook gets a request's method and path, and may block."""

    def __init__(self) -> None:
        # A status to answer with in place of the bucket.
        self.before: Callable[[str, str], int | None] = lambda _method, _path: None
        # The same once the bucket has answered with the given one.
        self.after: Callable[[str, str, int], int | None] = lambda _method, _path, _status: None
        gateway = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers, content = gateway._answer(self.command, self.path, dict(self.headers), body)
                self.send_response_only(status)
                for name, value in (headers | {"Content-Length": str(len(content))}).items():
                    self.send_header(name, value)
                with contextlib.suppress(OSError):
                    self.end_headers()
                    self.wfile.write(content)

            do_GET = do_PUT = do_POST = do_DELETE = relay

        ThreadingHTTPServer.request_queue_size = 512
        server = ThreadingHTTPServer((HOST, GATEWAY_PORT), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def _answer(
        self, method: str, path: str, headers: dict[str, str], body: bytes
    ) -> tuple[int, dict[str, str], bytes]:
        if not (status := self.before(method, path)):
            with contextlib.closing(http.client.HTTPConnection(HOST, S3_PORT)) as connection:
                connection.request(method, path, body, headers)
                reply = connection.getresponse()
                content = reply.read()
            if not (status := self.after(method, path, reply.status)):
                return reply.status, {k: v for k, v in reply.getheaders() if k != "Transfer-Encoding"}, content
        return status, {"ETag": '"of-the-gateway"'}, b"<html>from the gateway</html>"
