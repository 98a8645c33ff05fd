"""The boxes of sites, and which device is at which. All are on one network, so a firewall stands for the distance."""

import shutil
import threading
from pathlib import Path

from load import firewall
from processes import HOST, Process
from record import Json
from waits import NO_ANSWER, shell

# Above those of the nodes, among the ports whose connections are marked.
FIRST_PORT = 9000


class Box(Process):
    def __init__(self, program: Path, data: Path, cluster_file: Path, number: int) -> None:
        super().__init__(program, data)
        self.id, self.port = shell(program, "site", "init", data, "--cluster", cluster_file), FIRST_PORT + number
        self.copy_to("empty")

    def start(self) -> None:
        self.spawn("site", "run", self.data, "--listen", f"{HOST}:{self.port}", "--http", f"{HOST}:{self.http_port}")

    def status(self) -> Json:
        """Empty if it does not answer."""
        try:
            code, reply = self.call("GET", "/v1/status", timeout=8)
        except NO_ANSWER:
            return {}
        return dict(reply) if code == 200 else {}

    def copy_to(self, name: str) -> None:
        """It has to be stopped or frozen."""
        shutil.rmtree(self.data.with_suffix(f".{name}"), ignore_errors=True)
        shutil.copytree(self.data, self.data.with_suffix(f".{name}"))

    def has_copy(self, name: str) -> bool:
        return self.data.with_suffix(f".{name}").exists()

    def put_back(self, name: str) -> None:
        """The copy `empty` has only its key."""
        self.wipe()
        shutil.copytree(self.data.with_suffix(f".{name}"), self.data)


class Whereabouts:
    def __init__(self) -> None:
        self.boxes: dict[Process, Box | None] = {}
        self._lock = threading.Lock()

    def move(self, device: Process, box: Box | None) -> None:
        """Its connections to any other box fall silent."""
        with self._lock:
            self.boxes[device] = box
            near = [(device.group, box.port) for device, box in self.boxes.items() if box]
            rules = [f"meta l4proto tcp ct mark {group} ct original proto-dst {port} accept" for group, port in near]
            rules.append(f"meta l4proto tcp ct original proto-dst {FIRST_PORT}-{firewall.LAST_MARKED_PORT} drop")
            firewall.table("sites", -150, rules)
