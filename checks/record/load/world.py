"""The cluster and the devices of a run, and what all its threads share."""

import contextlib
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from random import Random

from disks import Disk, Ext4
from load import clocks
from load.commands import Commands
from load.options import Options
from load.pacing import Pacing
from network import Link
from processes import FIRST_NODE_PORT, HOST, Device, Node, Process
from record import ARCHIVE, TYPES, Record
from rig import Rig

APP_DEVICES = 6
WRITABLE = [kind for kind in TYPES if kind != "sign"]
# Bystanders never write or sync, since either could mend what has gone wrong unnoticed.
BYSTANDERS_SELECT = [["read"], ["order", "read"], ["order"]]


class Hearsay:
    """What the apps of a space tell each other on the side."""

    def __init__(self) -> None:
        self.ids: dict[str, list[str]] = {kind: [] for kind in TYPES}
        self.born: dict[str, float] = {}
        # The changes whose payloads are in the record.
        self.read: set[str] = set()
        # For each object, bytes of its payloads that an erasure has to remove.
        self.markers: dict[str, list[bytes]] = defaultdict(list)

    def add(self, kind: str, object_id: str) -> None:
        if object_id not in self.born:
            self.born[object_id] = time.time()
            self.ids[kind].append(object_id)


class World:
    def __init__(self, options: Options) -> None:
        self.options, self.parts, self.dice = options, options.parts, Random(options.seed)
        self.rig, self.record = Rig(options.instep, options.out / "run", False), Record(options.out)
        self.pacing, self.commands = Pacing(self.record, options.seed), Commands(options, self.rig, self.record)
        self.has_zones = options.nodes >= 6
        self.spaces: list[str] = []
        self.hearsay = [Hearsay() for _ in range(options.spaces)]
        self.devices: list[Device] = []
        self.bystanders: list[Device] = []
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
        self.record.add("begin", parts=sorted(self.parts), seed=self.options.seed)
        self._start_nodes()
        self.spaces = self.rig.spaces(self.options.spaces)
        self.devices = [self._enrol(number) for number in range(APP_DEVICES)]
        if "admins" in self.parts:
            self.commands.own_admins_key = self.rig.enrol("boss", self.spaces, role="admin").data / "device.key"
        for space, space_id in enumerate(self.spaces):
            self.record.add("space", s=space, id=space_id)
            self.retain(space, self.options.keep, "old-edits" not in self.parts, is_calm=True)
            for device in self.devices:
                self.grant(device, space, is_calm=True)
        for device in self.devices:
            device.start()
        for number, types in enumerate(BYSTANDERS_SELECT):
            self.bystanders.append(self.rig.device(f"b{number}", types, self.spaces))

    def _start_nodes(self) -> None:
        places = [self.place(index) for index in range(self.options.nodes)]
        self.nodes = self.rig.init(len(places), ["--pledge-after", self.dice.choice([2, 5, 60])], places)
        if "power" in self.parts:
            self.disks |= {node: self.rig.disk(Ext4, 1500, node) for node in self.nodes[:3]}
        elif "tight" in self.parts:
            self.disks |= {node: self.rig.disk(Disk, 600, node) for node in self.nodes}
        if "clocks" in self.parts:
            node, skew = self.dice.choice(self.nodes), clocks.of_a_node(self.dice)
            node.environment |= clocks.environment(skew)
            self.record.add("clock", who=node.name, skew=skew)
        self.rig.start()

    def place(self, index: int) -> str:
        return f"{HOST}:{FIRST_NODE_PORT + index}" + (f"@z{index % 3}" if self.has_zones else "")

    def _enrol(self, number: int) -> Device:
        name, dice, link, disk = f"d{number}", self.dice, None, None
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
        words = ["grant", self.spaces[space], device.id, "--reinstate", "--widen", "--role", role]
        if role == "none":
            words = ["revoke", self.spaces[space], device.id]
        if role == "writer":
            words += ["--types", ",".join(write), "--create-only", ",".join(create)]
        else:
            write, create = [], []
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
            assert isinstance(process, Node | Device)
            process.start()

    @contextlib.contextmanager
    def cut_off(self, devices: Sequence[Device], nodes: Sequence[Node], dice: Random) -> Iterator[None]:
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
