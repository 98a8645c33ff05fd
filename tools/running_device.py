"""A device of a local site that runs as a process, and its HTTP API."""

import json
import time
from typing import Any
from urllib.error import URLError
from urllib.request import ProxyHandler, Request, build_opener

from local_site import LocalSite, free_address


class RunningDevice:
    def __init__(self, site: LocalSite, name: str, space: str) -> None:
        """The space goes by its id."""
        address = free_address()
        self.folder = site.work / name
        self.url = f"http://{address}/v1/spaces/{space}"
        self.process = site.start("device", "run", name, f"--http={address}", "--log=warn")
        while True:
            try:
                self.call("")
                return
            except (URLError, FileNotFoundError):
                if self.process.poll() is not None:
                    raise
                time.sleep(0.01)

    def call(self, path: str, body: object = None) -> Any:
        """A GET, or with a body a POST."""
        token = (self.folder / "token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        request = Request(self.url + path, None if body is None else json.dumps(body).encode(), headers)
        with build_opener(ProxyHandler({})).open(request) as answer:
            return json.load(answer)

    def sync(self) -> None:
        self.call("/sync?timeout_ms=300000", {})

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()
