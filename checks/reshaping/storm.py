"""Random changes of map, each with a random fault in the middle. At most one node at a time has lost data."""

import json
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from random import Random

from cluster import ZONES, Cluster, expect, until
from recording import Crew, Record

Words = list[object]


class Command:
    """One run of an operator's command, in the background."""

    _numbers = count()

    def __init__(self, cluster: Cluster, words: Words) -> None:
        self.words, self.start, name = words, time.monotonic(), f"command-{next(self._numbers)}"
        self.log = cluster.work / f"{name}.log"
        self.process: subprocess.Popen[bytes] = cluster.spawn(name, *words)


class Storm:
    def __init__(self, cluster: Cluster, spaces: int, seed: int) -> None:
        self.cluster, self.random, self.record = cluster, Random(seed), Record()
        self.crew = Crew(cluster, spaces, self.record)
        self.size = len(cluster.nodes())
        # Where each node was last started.
        self.addresses = {index: node["address"] for index, node in cluster.nodes().items()}
        self.first_owners = cluster.owners()

    def play(self, seconds: float, pause: float, only: list[str]) -> None:
        crew, first_addresses = self.crew, dict(self.addresses)
        sleeper = crew.enrol("sleeper")
        sleeper.stop()
        try:
            with ThreadPoolExecutor(2 * len(crew.spaces)) as pool:
                works = (crew.keep_writing, crew.keep_reading)
                loops = [pool.submit(work, space, pause) for work in works for space in crew.spaces]
                try:
                    self._play_rounds(time.monotonic() + seconds, only)
                finally:
                    crew.is_over.set()
            for loop in loops:
                loop.result()
            crew.audit(crew.enrol("auditor"))
            if any(first_addresses.get(index) == node["address"] for index, node in self.cluster.nodes().items()):
                sleeper.start()
                crew.audit(sleeper)
        finally:
            (self.cluster.work / "record.json").write_text(json.dumps(self.record.entries, default=str))
            breaches = [breach for space in crew.spaces for breach in self.record.breaches(space)]
            print(f"{len(breaches)} breaches in {dict(self.record.counts())}", *breaches[:5], sep="\n", flush=True)
        expect(not breaches, "the record breaks a promise")

    def _play_rounds(self, deadline: float, only: list[str]) -> None:
        faults = [self.kill_some, self.kill_all, self.pause_some, self.wipe, self.put_back, self.lose_a_zone]
        faults += [self.kill_the_command, self.abort, self.abort_and_kill, self.rival, self.sleep_through]
        faults = [fault for fault in faults if not only or any(word in fault.__name__ for word in only)]
        self._settle()
        for number in count():
            if number % len(faults) == 0:
                self.random.shuffle(faults)
            if time.monotonic() > deadline:
                return
            self._play_round(number, faults[number % len(faults)])

    def _play_round(self, number: int, fault: Callable[[Command], None]) -> None:
        cluster, guest = self.cluster, self.crew.enrol(f"guest-{number}")
        revoking = self._words("revoke", cluster.run("device", "id", guest.folder))
        print(f"{time.strftime('%X')} {fault.__name__}", flush=True)
        with ThreadPoolExecutor(1) as pool:
            command = self._begin(self._choose_change())
            revoked = pool.submit(self._revoke, revoking, self.random.uniform(0, 2))
            fault(command)
            self._settle()
        self.record.add("fault", command.start, name=fault.__name__)
        self.crew.try_as_revoked(guest, revoked.result())
        guest.stop()
        shutil.rmtree(guest.folder)

    def _revoke(self, words: Words, delay: float) -> float:
        time.sleep(delay)
        until(lambda: self.cluster.spawn("revocations", *words).wait(120) == 0, "a tablet is revoked")
        return time.monotonic()

    def _words(self, verb: str, *rest: object) -> Words:
        return ["cluster", verb, self.cluster.folder, *rest]

    def _choose_change(self) -> Words:
        cluster, random = self.cluster, self.random
        nodes = {index: node for index, node in cluster.nodes().items() if index in cluster.running}
        zones = [[index for index, node in nodes.items() if node["zone"] == zone] for zone in ZONES]
        some, space = random.sample(sorted(nodes), random.randint(1, 4)), random.choice(self.crew.spaces[:2])
        match random.choice(["resize", "resize", "replace", "replace", "move", "move", "address", "rebalance"]):
            case "resize" if len(nodes) > self.size:
                return self._words("remove-node", *(random.choice(zone) for zone in zones if len(zone) > 2))
            case "resize":
                return self._words("add-node", *(f"{cluster.new_address()}@{random.choice(ZONES)}" for _ in some))
            case "replace":
                return self._words("replace-node", *(f"{old}={cluster.new_address()}" for old in some))
            case "address":
                return self._words("set-address", some[0], cluster.new_address())
            case "rebalance" if len(nodes) == len(cluster.nodes()):
                return self._words("rebalance")
        owners = self.first_owners[space]
        if cluster.owners()[space] == owners or not nodes.keys() >= set(owners):
            self.first_owners[space] = cluster.owners()[space]
            owners = [random.choice(zone) for zone in zones]
        return ["space", "move", space, "--to", ",".join(map(str, owners)), *cluster.admin]

    def _begin(self, words: Words) -> Command:
        print("  ", *(word for word in words[1:] if isinstance(word, str | int)), flush=True)
        return Command(self.cluster, words)

    def _follow_the_file(self) -> None:
        """Starts new nodes, and restarts those that have another address."""
        for index, node in self.cluster.nodes().items():
            if self.addresses.get(index) != node["address"]:
                self.addresses[index] = node["address"]
                self.cluster.kill({index} & self.cluster.running.keys(), cleanly=True)
                self.cluster.start([index])

    def _linger(self, most: float = 2) -> None:
        end = time.monotonic() + self.random.uniform(0, most)
        self._until(lambda: time.monotonic() > end, "time has passed")

    def _await_a_moment(self) -> None:
        """Mostly the one at which some node enters a stage, since the seal is too short to be hit by chance."""
        log = self.cluster.work / f"node-{self.random.choice(sorted(self.cluster.running))}.log"
        sign = self.random.choice([b"lane=Some(Moving)", b"lane=Some(Moving)", b"entering a new stage", None])
        if sign is None:
            return self._linger()
        end = time.monotonic() + 4
        with log.open("rb") as lines:
            lines.read()
            while time.monotonic() < end and sign not in lines.read():
                self._follow_the_file()
                time.sleep(0.003)

    def _until(self, holds: Callable[[], bool], what: str) -> None:
        def step() -> bool:
            self._follow_the_file()
            return holds()

        try:
            until(step, what, 90)
        except Exception:
            print(self.cluster.operate("status"), flush=True)
            raise

    def _end(self, command: Command, may_fail: bool = False) -> bool:
        self._until(lambda: command.process.poll() is not None, f"the command of {command.log} ends")
        code, said = command.process.returncode, command.log.read_text().strip()
        self.record.add("command", command.start, words=command.words, code=code, said=said)
        print(f"   {command.words[1]}: {time.monotonic() - command.start:.0f} s, {said.splitlines()[-1:]}", flush=True)
        expect(code == 0 or may_fail, f"{command.words} exits with {code}: {said}")
        return code == 0

    def _settle(self) -> None:
        cluster = self.cluster
        self._until(lambda: cluster.status()["healthy"], "the cluster is healthy")
        status, file = cluster.status(), tomllib.loads(cluster.file.read_text())
        expect(status["map_version"] == file["version"], f"the file has {file['version']}, and not the map in force")
        self._scrap_the_leavers()
        expect(all(child.poll() is None for child in cluster.running.values()), "it is healthy beside a dead node")
        self._copy(self.random.choice(sorted(cluster.running)))

    def _scrap_the_leavers(self) -> None:
        for left in self.cluster.running.keys() - self.cluster.nodes().keys():
            self.cluster.kill([left])
            for folder in (str(left), f"{left}.old"):
                shutil.rmtree(self.cluster.work / folder, ignore_errors=True)

    def _copy(self, node: int) -> None:
        """As an atomic snapshot would."""
        copy = self.cluster.work / f"{node}.old"
        shutil.rmtree(copy, ignore_errors=True)
        with self.cluster.paused([node]):
            shutil.copytree(self.cluster.work / str(node), copy)

    def _victims(self, most: int) -> list[int]:
        self._await_a_moment()
        victims = self.random.sample(sorted(self.cluster.running), self.random.randint(1, most))
        print(f"   {time.strftime('%X')} nodes {victims}", flush=True)
        return victims

    def _bounce(self, nodes: list[int], most: float = 1) -> None:
        self.cluster.kill(nodes)
        time.sleep(self.random.uniform(0, most))
        self.cluster.restart(nodes)

    @contextmanager
    def _down(self, node: int) -> Iterator[None]:
        """Alone, or in a power cut."""
        nodes = self.random.choice([[node], list(self.cluster.running)])
        self.cluster.kill(nodes)
        yield
        self.cluster.restart(nodes)

    def _end_or_repeat(self, command: Command) -> None:
        """A command may give up while nodes are away. Once they are back, it has to work."""
        if not self._end(command, may_fail=True):
            self._until(lambda: not self.cluster.status()["spaces_lacking_a_copy"], "all copies are back")
            self._end(self._begin(command.words))

    def kill_some(self, command: Command) -> None:
        for _ in range(3):
            self._bounce(self._victims(4))
        self._end_or_repeat(command)

    def kill_all(self, command: Command) -> None:
        for _ in range(2):
            self._await_a_moment()
            self._bounce(list(self.cluster.running))
        self._end_or_repeat(command)

    def pause_some(self, command: Command) -> None:
        for _ in range(2):
            with self.cluster.paused(self._victims(3)):
                time.sleep(self.random.uniform(0, 6))
        self._end_or_repeat(command)

    def wipe(self, command: Command) -> None:
        (node,) = self._victims(1)
        with self._down(node):
            shutil.rmtree(self.cluster.work / str(node), ignore_errors=True)
        self._end_or_repeat(command)

    def put_back(self, command: Command) -> None:
        """Half of the time as a snapshot does it: the file whose birth time would show a copy stays the same file."""
        self._await_a_moment()
        copy = self.random.choice(sorted(self.cluster.work.glob("*.old")))
        node, data, is_unnoticed = int(copy.stem), copy.with_suffix(""), self.random.random() < 0.5
        print(f"   {time.strftime('%X')} node {node}, {is_unnoticed=}", flush=True)
        with self._down(node):
            mark = next(data.glob("born-*")).rename(self.cluster.work / "mark")
            shutil.rmtree(data)
            shutil.copytree(copy, data)
            if is_unnoticed:
                mark.replace(next(data.glob("born-*")))
        self._end_or_repeat(command)

    def lose_a_zone(self, command: Command) -> None:
        self._await_a_moment()
        zone = self.random.choice(ZONES)
        nodes = {index for index, node in self.cluster.nodes().items() if node["zone"] == zone}
        self._bounce(sorted(nodes & self.cluster.running.keys()), 10)
        self._end_or_repeat(command)

    def kill_the_command(self, command: Command) -> None:
        for _ in range(3):
            self._linger(0.8)
            command.process.kill()
            self._end(command, may_fail=True)
            command = self._begin(command.words)
        self._end(command)

    def abort(self, command: Command, kills: bool = False) -> None:
        self._linger(1.5)
        abort = self._begin(self._words("abort"))
        if kills:
            self._linger(0.3)
            self._bounce(self.random.sample(sorted(self.cluster.running), 3))
        self._end(abort, may_fail=True)
        self._end(command, may_fail=True)

    def abort_and_kill(self, command: Command) -> None:
        self.abort(command, kills=True)

    def rival(self, command: Command) -> None:
        self._end(self._begin(self._choose_change()), may_fail=True)
        self._end(command, may_fail=True)

    def sleep_through(self, command: Command) -> None:
        """A node that stays is killed or frozen during one change, and misses four more."""
        old = [
            node
            for node in self.cluster.running
            if not any(f"{word}=".startswith(f"{node}=") for word in command.words)
        ]
        node, is_frozen = self.random.choice(old), self.random.random() < 0.5
        self._await_a_moment()
        print(f"   {time.strftime('%X')} node {node}, {is_frozen=}", flush=True)
        child = self.cluster.running[node]
        (self.cluster.freeze if is_frozen else self.cluster.kill)([node])
        self._end(command, may_fail=True)
        for _ in range(4):
            self._end(self._begin(self._choose_change()))
            self._scrap_the_leavers()
        if is_frozen:
            self.cluster.running[node] = child
            child.send_signal(signal.SIGCONT)
        else:
            self.cluster.restart([node])
