"""The cluster and the devices of a run, and what all its threads share."""

import contextlib
import functools
import shutil
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from random import Random

from disks import Disk, Ext4
from load import clocks, hanging
from load.boxes import Box, Whereabouts
from load.commands import Commands
from load.options import Options
from load.pacing import Pacing
from network import Link
from processes import FIRST_NODE_PORT, HOST, Device, Node, Process
from record import APPS, ARCHIVE, TYPES, Record
from rig import Rig
from waits import shell, until

ROOMY_MIB = 4096
SITES = 2
WRITABLE = [kind for kind in TYPES if kind != "sign"]
# Bystanders never write or sync, since either could mend what has gone wrong unnoticed.
BYSTANDERS_SELECT = [["read"], ["order", "read"], ["order"]]


@functools.cache
def _grant_flags(program: Path) -> list[str]:
    """Earlier releases do without these what later ones need them for."""
    known = shell(program, "space", "grant", "--help")
    return [flag for flag in ("--reinstate", "--widen") if flag in known]


@functools.cache
def _version(program: Path) -> str:
    return shell(program, "--version").split()[-1]


class Hearsay:
    """What the apps of a space tell each other on the side."""

    def __init__(self) -> None:
        self.ids: dict[str, list[str]] = {kind: [] for kind in TYPES}
        self.born: dict[str, float] = {}
        # The changes whose payloads are in the record.
        self.read: set[str] = set()
        # For each object, bytes of its payloads that an erasure has to remove.
        self.markers: dict[str, list[bytes]] = defaultdict(list)
        # The last ones that the apps have made.
        self.bundles: list[bytes] = []

    def add(self, kind: str, object_id: str) -> None:
        if object_id not in self.born:
            self.born[object_id] = time.time()
            self.ids[kind].append(object_id)


class World:
    def __init__(self, options: Options) -> None:
        self.options, self.parts, self.dice = options, options.parts, Random(options.seed)
        self.rig, self.record = (
            Rig(options.upgrade_from or options.instep, options.out / "run", False),
            Record(options.out),
        )
        self.pacing, self.commands = Pacing(self.record, options.seed), Commands(options, self.rig, self.record)
        self.has_zones = options.nodes >= 6
        self.is_drilled = "drills" in self.parts
        # The spaces of the apps, and those followed by the depots.
        self.spaces: list[str] = []
        self.all_spaces: list[str] = []
        self.hearsay = [Hearsay() for _ in range(options.spaces + options.depots * self.is_drilled)]
        self.devices: list[Device] = []
        self.bystanders: list[Device] = []
        # The devices of the drills that are in all spaces, and stay to the end.
        self.crew: list[Device] = []
        self.boxes: list[Box] = []
        self.whereabouts = Whereabouts()
        self.links: dict[Process, Link] = {}
        self.disks: dict[Process, Disk] = {}
        # The nodes that ought to run, and those of them that may exit since they are being removed.
        self.nodes: list[Node] = []
        self.leaving: set[Process] = set()
        self.erased: list[tuple[int, str]] = []
        # Held for a change of the map or a loss of data, so that there is one at a time.
        self.shape = threading.Lock()
        self.firewall_lock = threading.Lock()
        self._busy: dict[Process, threading.Lock] = {}

    def start(self) -> None:
        earlier = _version(self.options.upgrade_from) if self.options.upgrade_from else None
        self.record.add("begin", parts=sorted(self.parts), seed=self.options.seed, earlier=earlier)
        self._start_nodes()
        self.all_spaces = self.rig.spaces(len(self.hearsay))
        self.spaces = self.all_spaces[: self.options.spaces]
        self.devices = [self._enrol(number) for number in range(len(APPS))]
        if "admins" in self.parts:
            self.commands.own_admins_key = self.rig.enrol("boss", self.spaces, role="admin").data / "device.key"
        for space, space_id in enumerate(self.all_spaces):
            self.record.add("space", s=space, id=space_id)
        for space in range(len(self.spaces)):
            if not self.is_drilled:
                self.retain(space, self.options.keep, "old-edits" not in self.parts, is_calm=True)
            for device in self.devices:
                self.grant(device, space, write=TYPES if self.is_drilled else WRITABLE, is_calm=True)
        for device in self.devices:
            device.start()
        for number, types in enumerate(BYSTANDERS_SELECT):
            self.bystanders.append(self.rig.device(f"b{number}", types, self.spaces))
        if "sites" in self.parts:
            self._start_sites()

    def _start_sites(self) -> None:
        for number in range(SITES):
            self.boxes.append(Box(self.rig.program, self.rig.folder / f"box{number}", self.rig.map, number))
        self.rig.processes += self.boxes
        for number, device in enumerate(self.devices + self.bystanders):
            self.whereabouts.move(device, self.boxes[number % SITES])
        for box in self.boxes:
            self.admit(box)
            box.start()

    def admit(self, box: Box) -> None:
        """To every space. It tries until that is done."""
        words = ["site", "admit", box.id, "--reinstate", "--address", f"{HOST}:{box.port}", *self.rig.admin]
        words += [f"--space={space}" for space in self.all_spaces]
        until(lambda: self.commands.run("box admit", words, is_calm=True), f"{box.name} is admitted", 180, 1)

    def _start_nodes(self) -> None:
        places = [self.place(index) for index in range(self.options.nodes)]
        self.nodes = self.rig.init(len(places), self._node_flags(), places)
        for node in self.nodes if self.is_drilled else []:
            self.equip(node)
        if "power" in self.parts:
            self.disks |= {node: self.rig.disk(Ext4, 1500, node) for node in self.nodes[:3]}
        elif "tight" in self.parts:
            self.disks |= {node: self.rig.disk(Disk, 600, node) for node in self.nodes}
        if "clocks" in self.parts:
            node, skew = self.dice.choice(self.nodes), clocks.of_a_node(self.dice)
            node.environment |= clocks.environment(skew)
            self.record.add("clock", who=node.name, skew=skew)
        self.rig.start()

    def _node_flags(self) -> list[object]:
        flags: list[object] = ["--serve-mbit-s=1"] if "relays" in self.parts else []
        if "slow-copies" in self.parts:
            return [*flags, "--copy-rate=1", "--pledge-after=5"]
        return flags if self.is_drilled else [*flags, "--pledge-after", self.dice.choice([2, 5, 60])]

    def equip(self, node: Node) -> None:
        """For the drills, a node has a disk of its own that can fill or hang, and its own copy of the cluster file."""
        self.disks[node] = self.rig.disk(Disk, ROOMY_MIB, node)
        node.environment |= hanging.environment(node)
        # With more than two, a large commit is indexed on several.
        node.flags += ["--threads", 1 + node.index % 2 * 3]
        node.map = node.log_file.with_suffix(".toml")
        shutil.copy(self.rig.map, node.map)

    def is_limited(self, device: Device) -> bool:
        """Whether it runs 0.8.0, which has no names, tables or on-demand types."""
        return _version(device.program) == "0.8.0"

    def members(self, space: int) -> list[Device]:
        """The devices that have to agree on a space in the end."""
        return self.devices + self.bystanders + self.crew if space < len(self.spaces) else self.crew

    def place(self, index: int) -> str:
        return f"{HOST}:{FIRST_NODE_PORT + index}" + (f"@z{index % 3}" if self.has_zones else "")

    def _enrol(self, number: int) -> Device:
        name, dice, link, disk = APPS[number], self.dice, None, None
        if "thin" in self.parts and name != ARCHIVE:
            link = Link(kbit=dice.choice([1000, 3000, 10000]), rtt=dice.choice([0.05, 0.15, 0.4]))
        elif "links" in self.parts and number % 3 == 2:
            link = Link(kbit=dice.choice([0, 8000]), rtt=dice.choice([0.02, 0.1]))
        if "full" in self.parts and number in (2, 3, 5):
            disk = self.rig.disk(Disk, 300)
        elif "power" in self.parts and number >= 2:
            disk = self.rig.disk(Ext4, 700)
        device = self.rig.enrol(name, role=None, link=link, disk=disk)
        if link:
            self.links[device] = link
        if disk:
            self.disks[device] = disk
        skew = clocks.of_a_device(dice) if "clocks" in self.parts else 0
        device.environment |= clocks.environment(skew)
        self.record.add("device", d=name, id=device.id, skew=skew)
        return device

    def grant(
        self,
        device: Device,
        space: int,
        role: str = "writer",
        write: Sequence[str] = WRITABLE,
        create: Sequence[str] = ("sign",),
        is_calm: bool = False,
    ) -> bool:
        """The role `none` revokes."""
        words = ["grant", self.all_spaces[space], device.id, *_grant_flags(self.rig.program), "--role", role]
        if role == "none":
            words = ["revoke", self.all_spaces[space], device.id]
        if role != "writer":
            write, create = [], []
        elif write != TYPES:
            words += ["--types", ",".join(write), "--create-only", ",".join(create)]
        facts = {"d": device.name, "s": space, "role": role, "write": write, "create": create}
        return self.commands.in_space("grant", words, is_calm, **facts)

    def retain(self, space: int, keep: int | None, even_if_edited: bool, is_calm: bool = False) -> bool:
        words = ["retain", self.spaces[space], "--type", "read", "--keep", f"{keep}s" if keep else "forever", "--yes"]
        if keep and even_if_edited:
            words.append("--even-if-edited")
        return self.commands.in_space("retain", words, is_calm, s=space, keep=keep, even_if_edited=even_if_edited)

    def is_healthy(self, limit: int) -> bool:
        return self.commands.run("health", ["cluster", "status", self.rig.cluster, "--wait", limit], is_calm=True)

    def lock(self, process: Process) -> threading.Lock:
        return self._busy.setdefault(process, threading.Lock())

    @contextlib.contextmanager
    def held(self, processes: Sequence[Process]) -> Iterator[list[Process]]:
        """Gives those that are in no other fault, and keeps them from any."""
        free = [process for process in processes if self.lock(process).acquire(blocking=False)]
        try:
            yield free
        finally:
            for process in free:
                self.lock(process).release()

    def fault(self, what: str, processes: Sequence[Process], work: Callable[[], object]) -> None:
        """Does nothing if any of the processes is in another fault."""
        with contextlib.ExitStack() as held:
            for process in processes:
                if not self.lock(process).acquire(blocking=False):
                    return
                held.callback(self.lock(process).release)
                if isinstance(process, Node) and process not in self.nodes:
                    return
                self.revive(process)
            began = time.time()
            try:
                work()
            finally:
                self.record.add("fault", t0=began, what=what, who=[process.name for process in processes])

    def revive(self, process: Process) -> None:
        if not process.is_running() and process not in self.leaving:
            log = process.log_file.read_text(errors="replace")[-600:]
            self.record.add("died", who=process.name, code=process.exit_code(), log=log)
            assert isinstance(process, Node | Device | Box)
            process.start()

    @contextlib.contextmanager
    def cut_off(self, devices: Sequence[Process], nodes: Sequence[Node], dice: Random) -> Iterator[None]:
        with self.firewall_lock:
            for device in devices:
                self.rig.firewall.cut(device, nodes, dice.random() < 0.5)
        try:
            yield
        finally:
            with self.firewall_lock:
                for device in devices:
                    self.rig.firewall.heal(device, nodes)

    @contextlib.contextmanager
    def parted(self, node: Node, others: Sequence[Node], resets: bool = False) -> Iterator[None]:
        with self.firewall_lock:
            self.rig.firewall.part(node, others, resets)
        try:
            yield
        finally:
            with self.firewall_lock:
                self.rig.firewall.join(node, others)
