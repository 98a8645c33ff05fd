"""An app shares its unsaved work, and receives, reads and countersigns that of its colleagues."""

import time

from load.world import World
from load.writer import Writer
from processes import Device
from record import TYPES, Json
from waits import NO_ANSWER

# So many bundles of a space stay in circulation, long after their writes are saved, refused or erased.
KEPT_BUNDLES = 60


class Sharer(Writer):
    def __init__(self, world: World, device: Device, space: int) -> None:
        super().__init__(world, device, space)
        self._countersignatures: list[str] = []

    def _one_of_the_last(self, count: int) -> int:
        return -min(count, 1 + int(self.dice.expovariate(0.15)))

    def share(self) -> None:
        began, types = time.time(), self.dice.sample(TYPES, self.dice.choice([1, 2, 4, len(TYPES)]))
        try:
            status, reply = self.device.call("POST", f"{self.base}/bundle", {"types": types})
        except NO_ANSWER as error:
            status, reply = 0, repr(error)
        if status == 200:
            bundles = self.hearsay.bundles
            bundles += [reply] * (len(reply) > 200)
            del bundles[:-KEPT_BUNDLES]
            reply = {"size": len(reply)}
        self.world.record.add(
            "share", d=self.device.name, s=self.space, t0=began, q={"types": types}, st=status, r=reply
        )

    def receive(self) -> None:
        if not (bundles := list(self.hearsay.bundles)):
            return
        bundle, is_spoilt = bytearray(bundles[self._one_of_the_last(len(bundles))]), self.dice.random() < 0.2
        if is_spoilt:
            bundle[self.dice.randrange(min(len(bundle), self.dice.choice([400, 1 << 30])))] ^= 1 << self.dice.randrange(
                8
            )
        self.call("receive", "POST", "/proposals", bytes(bundle), {"is_spoilt": is_spoilt})
        self.read_proposals()

    def _proposals(self) -> list[Json]:
        status, reply = self.call("proposals", "GET", "/proposals")
        return list(reply["proposals"]) if status == 200 else []

    def read_proposals(self) -> None:
        """A few of their objects are read before and after the list, to show which changes were saved by then."""
        proposals = self._proposals()
        chosen = self.dice.sample(proposals, min(3, len(proposals)))
        for proposal in chosen:
            change = proposal["bytes"] or proposal["changes"][-1]
            self.call("proposed", "GET", f"/proposals/{change}", q={"c": change})
            self.get(proposal["object"])
        if chosen:
            self._proposals()
        for proposal in chosen:
            self.get(proposal["object"])

    def countersign(self) -> None:
        """It names colleagues' changes and its own. The record has it as the creation that it is."""
        seen = {it["changes"][-1]: it["object"] for it in self._proposals()[-3:]}
        seen |= {it["change"]: it["id"] for it in self.written[-2:]}
        if not seen:
            return
        fields = {"w": self._token()}
        item = {"t": "memo", "patch": fields | {"countersigns": seen}}
        body = {"type": "memo", "seen": [{"object": seen[it], "change": it} for it in seen], "fields": fields}
        asked = {"type": "memo", "items": [item], "reuse": False}
        status, reply = self.call("create", "POST", "/countersignatures", body, asked)
        if status == 200:
            self._follow_up([item], [reply])
            self._countersignatures.append(reply["id"])

    def read_countersignature(self) -> None:
        if ids := self._countersignatures:
            self.call("countersigned", "GET", f"/countersignatures/{ids[self._one_of_the_last(len(ids))]}")
