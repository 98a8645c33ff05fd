"""A private type in a space of its own, whose readers change while the random faults strike."""

import contextlib
import itertools
import os
import re
import time
from functools import partial
from random import Random

from load.device_faults import DeviceFaults
from load.world import World
from processes import HOST, Device, Process
from record import PRIVATE_TYPE, Json, sha
from waits import NO_ANSWER, waited

# Each secret begins with this and its number.
MARK = os.urandom(8).hex().encode()


class Payroll:
    def __init__(self, world: World) -> None:
        self._world, rig = world, world.rig
        self._space = rig.new_space("payroll")
        rig.instep("space", "allow-private", self._space, *rig.admin)
        self._office = rig.device("paymaster", spaces=[self._space])
        self._tablets = [rig.device(f"payee{number}", spaces=[self._space], role="reader") for number in range(4)]
        self._keys: dict[Process, str] = {tablet: tablet.id for tablet in self._tablets}
        for tablet, box in zip(self._tablets, world.boxes * 2, strict=False):
            world.whereabouts.move(tablet, box)
        for box in world.boxes:
            rig.instep("site", "admit", box.id, f"--address={HOST}:{box.port}", f"--space={self._space}", *rig.admin)
            self._keys[box] = box.id
        self._numbers = itertools.count()
        for member in self._keys:
            self._grant(member, False)

    def start(self) -> None:
        repeat = self._world.pacing.repeat
        repeat(self._write, 0.3)
        # The first tablet never may read.
        repeat(lambda dice: self._grant(dice.choice(list(self._keys)[1:]), dice.random() < 0.5), 1.5)
        repeat(lambda dice: self._search(dice.choice(list(self._keys))), 0.7)
        repeat(DeviceFaults(self._world, self._tablets).outage, 4)
        for tablet in self._tablets:
            repeat(partial(self._look, tablet, 3), 0.7)

    def _grant(self, member: Process, reads: bool) -> None:
        words = [
            "grant",
            self._space,
            self._keys[member],
            "--role=reader",
            "--widen",
            *[f"--read={PRIVATE_TYPE}"] * reads,
        ]
        self._world.commands.in_space("readership", words, is_calm=True, who=member.name, reads=reads)

    def _write(self, dice: Random) -> None:
        """The office is in no fault. It also tries to share each secret before that is saved."""
        office, number, began = self._office, next(self._numbers), time.time()
        payload = MARK + b"%08d" % number + os.urandom(dice.choice([100, 100, 10_000, 40_000]))
        write = office.create(PRIVATE_TYPE, payload)
        bundle = office.call("POST", f"{office.base}/bundle", {"types": [PRIVATE_TYPE]})[1]
        status = office.call(
            "GET", f"{office.base}/objects/{write['id']}/changes/{write['change']}/saved?timeout_ms=2000"
        )
        facts = {"n": number, "o": write["id"], "bytes": sha(payload), "is_saved": status[0] == 200}
        self._world.record.add("secret", t0=began, is_shared=isinstance(bundle, bytes) and MARK in bundle, **facts)

    def _search(self, member: Process) -> None:
        began, found = time.time(), set[int]()
        with contextlib.suppress(OSError):
            for path in member.data.rglob("*"):
                with contextlib.suppress(OSError):
                    found.update(map(int, re.findall(MARK + rb"(\d{8})", path.read_bytes())))
        self._world.record.add("secrets found", t0=began, who=member.name, found=sorted(found))

    def _look(self, tablet: Device, seconds: float, dice: Random) -> None:
        """It syncs, lists the type, and asks for a few of the last objects in every way."""
        began = time.time()
        with contextlib.suppress(*NO_ANSWER):
            has_synced = tablet.syncs(seconds)
            answers = [
                tablet.call("GET", tablet.base + path) for path in ("", f"/objects?type={PRIVATE_TYPE}&limit=10000")
            ]
            if any(status != 200 for status, _ in answers):
                return
            (_, status), (_, listed) = answers
            states = {it["id"]: it["state"] for it in listed["objects"]}
            asked = [self._ask(tablet, it) for it in dice.sample(listed["objects"], min(3, len(states)))]
            facts = {"has_synced": has_synced, "forbidden": status["forbidden"], "states": states, "asked": asked}
            self._world.record.add("secrets listed", t0=began, who=tablet.name, **facts)

    @staticmethod
    def _ask(tablet: Device, item: Json) -> Json:
        path = f"{tablet.base}/objects/{item['id']}"
        tablet.call("POST", f"{path}/fetch?timeout_ms=100")
        pin = tablet.call("PUT", f"{path}/pin?timeout_ms=100")[0]
        status, payload = tablet.call("GET", f"{path}/changes/{item['heads'][0]}")
        tablet.call("DELETE", f"{path}/pin")
        return {"o": item["id"], "pin": pin, "bytes": sha(payload) if status == 200 else None}

    def end(self) -> None:
        world = self._world

        def digests() -> set[str]:
            of_nodes = {digest for node in world.nodes if (digest := node.digest(self._space))}
            return of_nodes | {device.status()["digest"] for device in (self._office, *self._tablets)}

        for tablet in self._tablets:
            world.revive(tablet)
        waited(lambda: len(digests()) == 1, 60)
        world.record.add("payroll at the end", digests=sorted(digests()))
        for tablet in self._tablets:
            self._look(tablet, 120, world.dice)
        for member in self._keys:
            self._search(member)
