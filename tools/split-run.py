#!/usr/bin/env python3
"""Carries a run on several machines from loading to its report. Start it on each of them, with its own --machine.

Each machine serves a folder of files to the others, with no password, so use a private network. The first of --parts
sets the start once all have loaded, and at the end gathers and merges the records. Another may be switched off once
its name is in `machines` there. A machine that does not answer for a minute has vanished, and is left out.
"""

import argparse
import functools
import http.server
import shutil
import subprocess
import sys
import threading
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager, nullcontext
from http.client import HTTPException
from pathlib import Path

TOOLS = Path(__file__).resolve().parent
NODE_PORT = 7000
FILES_PORT = 8000
VANISHED_AFTER_S = 60
START_AHEAD_S = 10
CALLED_OFF = "0"
FORWARDING = Path("/proc/sys/net/ipv4/ip_forward")
# The first parts have the devices that select everything. These join the large spaces on behalf of all later ones.
GIVERS = range(2, 8)


class Files(http.server.SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


def fetch(machine: str, name: str, target: Path) -> bool:
    """Waits until a machine has a file, and copies it. False if the machine has vanished."""
    answered = time.monotonic()
    partial = target.with_name(target.name + ".partial")
    target.parent.mkdir(parents=True, exist_ok=True)
    while time.monotonic() < answered + VANISHED_AFTER_S:
        try:
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with direct.open(f"http://{machine}:{FILES_PORT}/{name}", timeout=20) as body, partial.open("wb") as file:
                shutil.copyfileobj(body, file)
            if partial.stat().st_size == int(body.headers["Content-Length"]):
                partial.rename(target)
                return True
        except urllib.error.HTTPError:
            answered = time.monotonic()
        except (OSError, HTTPException):
            pass
        time.sleep(1)
    print(f"{machine} has vanished", flush=True)
    return False


@contextmanager
def forwarding() -> Iterator[None]:
    """Has this machine forward packets, which its sites need to reach the nodes."""
    before = FORWARDING.read_text()
    try:
        FORWARDING.write_text("1")
    except OSError as error:
        sys.exit(f"a run with sites needs root, to set {FORWARDING}: {error.strerror}")
    try:
        yield
    finally:
        FORWARDING.write_text(before)


class Machine:
    """This machine's share of the run."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.name: str = options.machine
        self.nodes: list[str] = options.nodes.split(",")
        self.parts: list[str] = options.parts.split(",")
        self.folder: Path = options.dir
        self.public = self.folder / "public"
        self.stores = self.folder / "stores"
        self.traces = self.folder / "results/traces"
        self.fleet: Path = options.programs / "instep-fleet"
        self.machines = sorted({*self.nodes, *self.parts})
        self.play_is_over = threading.Event()

    def publish(self, name: str, text: str) -> None:
        (self.folder / f"{name}.new").write_text(text)
        (self.folder / f"{name}.new").rename(self.public / name)

    def publish_folder(self, folder: Path) -> None:
        archive = folder.with_suffix(".tar")
        subprocess.run(["tar", "-C", folder, "--exclude=./complete", "-cf", archive, "."], check=True)
        archive.rename(self.public / archive.name)

    def fetch_folder(self, machine: str, name: str, target: Path) -> bool:
        archive = self.folder / f"{machine}-{name}.tar"
        if not fetch(machine, f"{name}.tar", archive):
            return False
        target.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "-C", target, "-xf", archive], check=True)
        archive.unlink()
        return True

    def give_stores(self) -> None:
        while not (self.stores / "complete").exists():
            time.sleep(1)
        self.publish_folder(self.stores)

    def take_stores(self, giver: str) -> None:
        # With an empty folder, the part joins for itself.
        self.stores.mkdir()
        self.fetch_folder(giver, "stores", self.stores)
        (self.stores / "complete").touch()

    def start_part(self) -> subprocess.Popen[str]:
        command: list[str | Path] = [self.fleet, "part", self.options.workload, "--keep", f"--parts={len(self.parts)}"]
        command += ["--nodes", ",".join(f"{node}:{NODE_PORT}" for node in self.nodes)]
        command += ["--start-file", self.folder / "start", "--dir", self.folder / "data"]
        command += ["--record", self.folder / "results/record"]
        if self.options.seed is not None:
            command.append(f"--seed={self.options.seed}")
        if self.options.no_boxes:
            command.append("--no-boxes")
        if self.options.node_cores and self.name in self.nodes:
            command.append(f"--node-cores={self.options.node_cores}")
        if self.name in self.nodes:
            command.append(f"--host={self.nodes.index(self.name)}")
        if self.name in self.parts:
            index = self.parts.index(self.name)
            command.append(f"--index={index}")
            if index in GIVERS:
                command.append(f"--give-stores={self.stores}")
                threading.Thread(target=self.give_stores, daemon=True).start()
            elif index >= GIVERS.stop:
                command.append(f"--take-stores={self.stores}")
                giver = self.parts[GIVERS[index % len(GIVERS)]]
                threading.Thread(target=self.take_stores, args=[giver], daemon=True).start()
        return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)

    def set_start(self) -> None:
        def has_loaded(machine: str) -> bool:
            answer = self.folder / "loaded" / machine
            return fetch(machine, "loaded", answer) and answer.read_text() == "yes"

        with ThreadPoolExecutor(len(self.machines)) as pool:
            answers = {pool.submit(has_loaded, machine): machine for machine in self.machines}
            for answer in as_completed(answers):
                if not answer.result():
                    print(f"the run is called off, since {answers[answer]} did not load", flush=True)
                    self.publish("start", CALLED_OFF)
                    return
        self.publish("start", str(int(time.time()) + START_AHEAD_S))

    def follow_start(self, part: subprocess.Popen[str]) -> None:
        """Gives the part its start, and traces it until it ends."""
        start = self.folder / "start"
        if not fetch(self.parts[0], "start", start) or start.read_text() == CALLED_OFF:
            part.terminate()
            return
        command = [sys.executable, str(TOOLS / "trace-machine.py"), str(part.pid), str(self.traces)]
        subprocess.run([*command, f"--start={start.read_text()}", f"--profile-s={self.options.profile_s}"], check=False)

    def play(self) -> int:
        part = self.start_part()
        tracer = threading.Thread(target=self.follow_start, args=[part])
        tracer.start()
        with (self.traces / "part.log").open("w") as log:
            for line in part.stderr or []:
                print(time.strftime("%T"), line, end="", flush=True)
                log.write(line)
                if line.startswith("bringing devices into step: "):
                    self.publish("loaded", "yes")
                elif line.startswith("play is over"):
                    self.play_is_over.set()
        code = part.wait()
        self.play_is_over.set()
        if not (self.public / "loaded").exists():
            self.publish("loaded", "no")
        tracer.join()
        for process_log in self.folder.glob("data/*/*.log"):
            shutil.copy(process_log, self.traces)
        self.publish_folder(self.folder / "results")
        return code

    def gather(self, machine: str) -> None:
        self.play_is_over.wait()
        self.fetch_folder(machine, "results", self.folder / "machines" / machine)

    def lead(self) -> int:
        threading.Thread(target=self.set_start, daemon=True).start()
        with ThreadPoolExecutor(len(self.machines)) as pool:
            gathering = pool.map(self.gather, self.machines)
            self.play()
            list(gathering)
        self.publish("gathered", "")
        print(time.strftime("%T"), "merging", flush=True)
        records = [self.folder / "machines" / machine / "record" for machine in self.machines]
        command = [self.fleet, "merge", *records, "--summary", f"--skew-ms={self.options.skew_ms}"]
        report = self.options.report or self.folder / "report.json"
        return subprocess.run([*map(str, command), f"--report={report}"], check=False).returncode

    def run(self) -> int:
        self.public.mkdir()
        self.traces.mkdir(parents=True)
        server = Server(("", FILES_PORT), functools.partial(Files, directory=str(self.public)))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        if self.name == self.parts[0]:
            return self.lead()
        code = self.play()
        fetch(self.parts[0], "gathered", self.folder / "gathered")
        return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--nodes", required=True, help="a host for each node, added ones included, with commas between")
    parser.add_argument("--parts", required=True, help="the hosts that play the devices, likewise")
    parser.add_argument("--machine", required=True, help="which of all those hosts this is")
    parser.add_argument("--dir", required=True, type=Path, help="a new folder for data, records, traces and the report")
    parser.add_argument("--report", type=Path, help="another place for the report")
    parser.add_argument("--programs", type=Path, default=TOOLS.parent / "target/release")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--no-boxes", action="store_true", help="plays the sites without their boxes")
    parser.add_argument("--node-cores", help="keeps each node to these cores, such as 0-3, and its part to the rest")
    parser.add_argument("--skew-ms", type=int, default=30, help="how far the clocks may differ")
    parser.add_argument("--profile-s", type=int, default=0, help="samples stacks with perf for so much of play")
    options = parser.parse_args()
    if options.machine not in f"{options.nodes},{options.parts}".split(","):
        parser.error(f"{options.machine} is in neither --nodes nor --parts")
    if options.dir.exists():
        parser.error(f"{options.dir} exists")
    try:
        has_sites = "site" in tomllib.loads(options.workload.read_text())
    except (OSError, ValueError) as error:
        parser.error(f"cannot read {options.workload}: {error}")
    with forwarding() if has_sites and options.machine in options.parts.split(",") else nullcontext():
        options.dir.mkdir(parents=True)
        return Machine(options).run()


if __name__ == "__main__":
    sys.exit(main())
