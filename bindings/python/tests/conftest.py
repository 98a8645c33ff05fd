"""A real three-node cluster, run by the `instep` program on PATH, and a new space for each test."""

import subprocess
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import pytest

import instep


@dataclass
class Site:
    """One space, and the devices that a test has in it."""

    cluster: Path
    scratch: Path
    name: str
    devices: list[instep.Device] = field(default_factory=list)

    def admin(self, *arguments: str) -> None:
        """Runs `instep space ...` with the admin key."""
        keys = [f"--cluster={self.cluster}/cluster.toml", f"--admin={self.cluster}/admin.key"]
        subprocess.run(["instep", "space", *arguments, *keys], check=True, capture_output=True, timeout=60)

    def enrol(self, name: str) -> str:
        """Makes a device that may write, and returns its folder."""
        folder = str(self.scratch / name)
        self.admin("grant", self.name, instep.init_device(folder, f"{self.cluster}/cluster.toml"), "--role=writer")
        return folder

    def join(self, folder: str, types: list[str] | None, *, offline: bool = False) -> instep.Space:
        """Opens a device, which is shut down after the test at the latest."""
        device = instep.Device(folder, offline=offline)
        self.devices.append(device)
        return device.join(device.space_id(self.name), types)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("cluster")
    with subprocess.Popen(["instep", "cluster", "up", folder], stdout=subprocess.PIPE, text=True) as nodes:
        try:
            assert nodes.stdout
            assert any(line.startswith("ready") for line in nodes.stdout)
            yield folder
        finally:
            nodes.terminate()


@pytest.fixture
def site(cluster: Path, tmp_path: Path) -> Iterator[Site]:
    site = Site(cluster, tmp_path, f"space-{uuid.uuid4()}")
    site.admin("create", site.name)
    yield site
    for device in site.devices:
        device.shutdown()
