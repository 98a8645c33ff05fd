"""What drills are made of. Each drill heals its faults before it returns."""

import contextlib
import itertools
import time
from collections.abc import Iterator, Sequence
from random import Random

from disks import Disk
from load.drills import wires
from load.drills.cluster import Cluster, frozen
from load.drills.hand import JOURNAL, LARGE_BYTES, RECEIPT, Hand, run_as
from load.drills.patience import wait_for
from load.world import ROOMY_MIB, World
from network import Link
from processes import Device, Node, Process
from record import TYPES

WAYS_TO_BE_AWAY = ["dead", "frozen", "cut off"]
THIN_KBIT = 512


class Stage:
    def __init__(self, world: World) -> None:
        self.world, self.rig, self.note = world, world.rig, world.record.add
        self.dice = Random(f"{world.options.seed} drills")
        self.cluster, self.wires = Cluster(world), wires.Wires()
        self.nodes = world.nodes
        self.every_space = range(len(world.all_spaces))
        # The number of the first space that has no apps.
        self.depot = len(world.spaces)
        self._guests = itertools.count()
        # The prober writes in the first space of the apps, and the courier in the first depot.
        hands = self.join_crew("prober", [])
        self.prober, self.courier = hands[0], hands[self.depot]
        self.prober.choose([RECEIPT])
        # It holds the orders of every space, and never changes its selection.
        self.office = self.join_crew("office", ["order"])[0].device

    def enrol(self, name: str, spaces: Sequence[int], role: str = "writer", has_own_disk: bool = False) -> Device:
        disk = self.rig.disk(Disk, ROOMY_MIB) if has_own_disk else None
        device = self.rig.enrol(name, role=None, disk=disk)
        if disk:
            self.world.disks[device] = disk
        self.note("device", d=name, id=device.id, skew=0)
        for space in spaces:
            self.grant(device, space, role)
        device.start()
        return device

    def grant(self, device: Device, space: int, role: str = "writer") -> None:
        """The role `none` revokes."""
        wait_for(f"{device.name} gets the role {role}", lambda: self.world.grant(device, space, role, TYPES, (), True))

    def hands(self, device: Device, spaces: Sequence[int], types: Sequence[str] | str) -> list[Hand]:
        hands = [Hand(self.world, device, space) for space in spaces]
        for hand in hands:
            hand.choose(types)
        for hand in hands:
            hand.catch_up()
        return hands

    def join_crew(self, name: str, types: Sequence[str]) -> list[Hand]:
        """A device in every space, which stays to the end."""
        device = self.enrol(name, self.every_space)
        self.world.crew.append(device)
        return self.hands(device, self.every_space, types)

    def guest_name(self) -> str:
        return f"guest{next(self._guests)}"

    def guest(self, space: int, types: Sequence[str] | str, role: str = "writer", has_own_disk: bool = False) -> Hand:
        """A new device that has caught up."""
        return self.hands(self.enrol(self.guest_name(), [space], role, has_own_disk), [space], types)[0]

    def author(self, objects: int) -> tuple[Hand, list[str]]:
        """A guest in the first depot, and so many saved objects of its own."""
        guest = self.guest(self.depot, [JOURNAL])
        ids = guest.send_all([guest.item(JOURNAL) for _ in range(objects)])
        guest.catch_up()
        return guest, ids

    def dismiss(self, *hands: Hand) -> None:
        """The hands are those of one guest."""
        for hand in hands:
            hand.await_verdicts()
            hand.read_refused(last=True)
        self.verify(hands[0].device)

    def verify(self, process: Process) -> None:
        """Stops it for that."""
        self.cluster.stop(process)
        done = run_as(process, "verify", process.data)
        self.note("store", who=process.name, code=done.returncode, said=(done.stdout + done.stderr).decode()[-500:])

    def start(self, process: Process) -> None:
        assert isinstance(process, Node | Device)
        process.start()

    def linger(self, most: float = 2) -> None:
        time.sleep(self.dice.uniform(most / 4, most))

    def any_node(self) -> Node:
        return self.dice.choice(self.nodes)

    def owners(self, hand: Hand) -> list[Node]:
        """Those of the hand's space, in any order."""
        return self.dice.sample(self.rig.owners(self.world.all_spaces[hand.space]), 3)

    def probe(self, size: int = 0) -> None:
        self.prober.save(self.prober.item(RECEIPT, size))

    def probe_small_and_large(self) -> None:
        self.probe()
        self.probe(LARGE_BYTES)

    def link_of(self, process: Process) -> Link:
        """It carries what the process dials from now on, and has no limit until a drill sets one."""
        if process not in self.world.links:
            self.world.links[process] = Link()
        self.world.links[process].carry(process, self.nodes)
        return self.world.links[process]

    def devices(self) -> list[Device]:
        return [process for process in self.rig.processes if isinstance(process, Device)]

    @contextlib.contextmanager
    def span(self, kind: str, **facts: object) -> Iterator[None]:
        """Records the block as one entry."""
        began = time.time()
        yield
        self.note(kind, t0=began, **facts)

    @contextlib.contextmanager
    def device_down(self, device: Device) -> Iterator[None]:
        with self.span("fault", what="device kill", who=[device.name]):
            self.cluster.kill(device)
            yield
            device.start()

    def isolated(self, nodes: list[Node], from_devices: bool) -> contextlib.AbstractContextManager[None]:
        resets = self.dice.random() < 0.5
        cuts = wires.dials(self.devices(), nodes, resets) if from_devices else []
        return self.wires.without(cuts + wires.between(nodes, self.nodes, resets))

    def offline(self, device: Device) -> contextlib.AbstractContextManager[None]:
        return self.wires.without(wires.dials([device], self.nodes))

    def only_through(self, node: Node, device: Device) -> contextlib.AbstractContextManager[None]:
        return self.wires.without(wires.dials([device], [it for it in self.nodes if it is not node], resets=True))

    @contextlib.contextmanager
    def away(self, node: Node, how: str) -> Iterator[None]:
        with self.span("fault", what=how, who=[node.name]):
            if how == "dead":
                self.cluster.kill(node)
                yield
                if node in self.nodes:
                    node.start()
            else:
                with frozen(node) if how == "frozen" else self.isolated([node], from_devices=True):
                    yield
