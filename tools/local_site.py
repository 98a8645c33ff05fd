"""Three real nodes and their devices in one folder, for the tools that measure them."""

import os
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def folder_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_size
    return total


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def resident_bytes(process: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


class LocalSite:
    """Its processes are killed when `ends` closes."""

    access = ("--cluster", "c/cluster.toml", "--admin", "c/admin.key")

    def __init__(self, instep: str, work: Path, ends: ExitStack, folders: list[Path] | None = None) -> None:
        self.instep = instep
        self.work = work
        self.ends = ends
        self.folders = folders or [work / f"node-{number}" for number in range(3)]
        self.run("cluster", "init", "c", *(f"--node={free_address()}" for _ in self.folders))
        self.nodes = [self.start_node(number) for number in range(len(self.folders))]

    def start_node(self, number: int) -> subprocess.Popen[bytes]:
        files = ["--cluster=c/cluster.toml", f"--key=c/node-{number}.key", f"--data={self.folders[number]}"]
        return self.start("node", "run", *files, f"--http={free_address()}", "--log=warn")

    def kill_and_restart(self, number: int) -> None:
        self.nodes[number].kill()
        self.nodes[number].wait()
        self.nodes[number] = self.start_node(number)

    def stop_node(self, number: int) -> None:
        self.nodes[number].terminate()
        self.nodes[number].wait()

    def start(self, *words: str) -> subprocess.Popen[bytes]:
        process = self.ends.enter_context(
            subprocess.Popen([self.instep, *words], cwd=self.work, stdout=subprocess.DEVNULL)
        )
        self.ends.callback(process.kill)
        return process

    def run(self, *words: str, given: str = "", check: bool = True) -> str:
        done = subprocess.run(
            [self.instep, *words], cwd=self.work, input=given, text=True, capture_output=True, check=False
        )
        if check and done.returncode != 0:
            raise SystemExit(f"{' '.join(words)}: {done.stderr}")
        return done.stdout.strip()

    def enrol(self, device: str, space: str, *types: str) -> str:
        """Makes a writer that selects these types, or else all. Returns its id."""
        name = self.run("device", "init", device, "--cluster", "c/cluster.toml")
        self.run("space", "grant", space, name, "--role", "writer", *self.access)
        self.run("select", *(types or ["--all"]), "-d", device, "-s", space)
        return name
