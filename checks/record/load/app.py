"""The one thread that writes to a space on a device, reads it, and changes its selection and pins."""

from collections.abc import Callable
from random import Random

from load.sharer import Sharer
from load.world import World
from processes import Device
from record import ARCHIVE, TYPES, Json

TABLES = ["order", "cust", "photo", "read", "sign", "form"]
# The others never retry, so that their final refusals have to stay final.
RETRYING = ("d1", "d3", "d5")
# What a device of 0.8.0 is asked to do. It lacks the rest, or promises less of it.
BASIC_STEPS = ("create", "edit", "delete", "batch", "pair", "long_batch", "read", "pin", "unpin", "select", "status")
# The last column says, for some rows, whether both the search and the index find them.
ROWS = """
SELECT id, name, value, held_heads, conflicted, unsaved,
  CASE WHEN unsaved OR abs(random()) % 20 = 0 THEN value->>'w' IS NULL
    OR id IN (SELECT id FROM {0}_search(printf('"%w"', a.value->>'w')))
    AND id IN (SELECT id FROM "{0}" WHERE value->>'w' = a.value->>'w') END
FROM "{0}" a"""


class App(Sharer):
    def __init__(self, world: World, device: Device, space: int) -> None:
        super().__init__(world, device, space)
        self._cursor: str | None = None
        self._pins: list[str] = []
        self._is_archive = device.name == ARCHIVE and "disaster" in world.parts
        self._mix = self._weights()
        for step in self._mix:
            self._mix[step] *= Random(f"{world.options.seed} {step.__name__}").choice([0.3, 1, 1, 1, 3])

    def _weights(self) -> dict[Callable[[], None], float]:
        parts = self.world.parts
        mix: dict[Callable[[], None], float] = {self.create: 5, self.edit: 26, self.delete: 0.7, self.batch: 4}
        mix |= {self.pair: 1.5, self.long_batch: 0.04, self.keyed: 3, self.repeat: 3, self.put: 8, self.puts: 1.5}
        mix |= {self.sign: 3, self.read: 18, self.fetch: 4, self.pin: 1.5, self.unpin: 3, self.wait_saved: 2}
        mix |= {self.select: 0.5, self.query: 2.5, self.follow: 1.5, self.see_to_refusals: 2, self.unsaved: 1}
        mix |= {self.status: 1, self.leave: 0.05, self.remake_table: 0.1}
        if "churn" in parts:
            mix |= {self.select: 4, self.unpin: 14, self.fetch: 10, self.pin: 4, self.see_to_refusals: 6, self.sign: 1}
        if "drills" in parts:
            # Such a run may be short, and has no erasures or expiries that take objects away.
            mix[self.delete] = 5
        if "long" in parts:
            mix[self.burst] = 2
        if "crowd" in parts:
            mix |= {self.select: 1.5, self.repeat: 6, self.leave: 0.15, self.long_batch: 0.15}
        if "bundles" in parts:
            mix |= {self.share: 5, self.receive: 5, self.read_proposals: 2}
            mix |= {self.countersign: 2, self.read_countersignature: 5}
        if "old-edits" in parts:
            mix[self.edit_old] = 0.7
        if "disaster" in parts or "drills" in parts:
            # New create-only names wait for two minutes after `cluster open`, and every `sync` would wait for them.
            # Drills judge every refusal, so they have no races for names.
            del mix[self.sign]
        return mix

    def colleague(self) -> "App":
        """A further thread of the same app, with the same keys."""
        other = App(self.world, self.device, self.space)
        other.keys, other.written = self.keys, self.written
        del other._mix[other.query], other._mix[other.follow]
        return other

    def step(self, dice: Random) -> None:
        step = dice.choices(list(self._mix), list(self._mix.values()))[0]
        if step.__name__ in BASIC_STEPS or not self.world.is_limited(self.device):
            step()

    def read(self) -> None:
        if not (object_id := self.pick()[1]):
            return
        status, reply = self.get(object_id)
        if status == 200 and reply["held_heads"]:
            self.shown_heads[object_id] = reply["held_heads"]
            if self.dice.random() < 0.15:
                self.learn(object_id, whole=self.dice.random() < 0.1 and "long" not in self.world.parts)

    def _ask_for(self, verb: str, method: str) -> None:
        if object_id := self.pick()[1]:
            self._pins.append(object_id)
            timeout_ms = self.dice.choice([0, 30, 30, 150, 600])
            self.call(verb, method, f"/objects/{object_id}/{verb}", q={"o": object_id}, timeout_ms=timeout_ms)

    def fetch(self) -> None:
        self._ask_for("fetch", "POST")

    def pin(self) -> None:
        self._ask_for("pin", "PUT")

    def unpin(self) -> None:
        if self._pins:
            object_id = self._pins.pop(self.dice.randrange(len(self._pins)))
            self.call("unpin", "DELETE", f"/objects/{object_id}/pin", q={"o": object_id})

    def wait_saved(self) -> None:
        if self.written:
            write = self.dice.choice(self.written[-30:])
            path = f"/objects/{write['id']}/changes/{write['change']}/saved"
            self.call("saved", "GET", path, q={"o": write["id"], "c": write["change"]}, timeout_ms=50)

    def select(self) -> None:
        luck, types = self.dice.random(), self.dice.sample(TYPES, len(TYPES))
        body: Json
        if luck < 0.25 or self._is_archive:
            body = {"types": "all"}
        elif luck < 0.5:
            body = {"types": [kind for kind in types if kind != "photo"], "on_demand": ["photo"]}
        else:
            count = self.dice.randint(0, 7)
            body = {"types": types[:count], "on_demand": [kind for kind in types[count:] if self.dice.random() < 0.8]}
        if self.world.is_limited(self.device):
            body.pop("on_demand", None)
        self.call("select", "PUT", "", body, q=body)

    def keep_tables(self) -> None:
        for kind in TABLES:
            self.call("keep", "PUT", f"/tables/{kind}", {"indexes": [["w"]], "search": ["w"]}, q={"t": kind})

    def remake_table(self) -> None:
        kind = self.dice.choice(TABLES)
        self.call("drop", "DELETE", f"/tables/{kind}", q={"t": kind})
        self.keep_tables()

    def query(self, kind: str = "") -> None:
        """Between two lists, which say what the table has to have."""
        kind = kind or self.dice.choice(TABLES)
        self.objects(kind, app=True)
        if self.call("query", "POST", "/query", {"sql": ROWS.format(kind)}, q={"t": kind})[0] == 400:
            self.keep_tables()
        self.objects(kind, app=True)

    def follow(self, kind: str = "") -> None:
        """Reads `changed` to its end, between two lists."""
        kind = kind or self.dice.choice(TABLES)
        self.objects(kind, app=True)
        for _ in range(300):
            limit = self.dice.choice([30, 1000, 1000])
            status, reply = self.call("changed", "GET", "/changed", after=self._cursor, limit=limit)
            if status not in (200, 410):
                break
            self._cursor = reply.get("next")
            if status == 200 and len(reply["objects"]) < limit:
                break
        self.objects(kind, app=True)

    def see_to_refusals(self) -> None:
        if not (changes := self.refused()):
            return
        one, luck = self.dice.choice(changes), self.dice.random()
        self.payload(one["object"], one["id"], is_refused=True)
        if luck < 0.15 and self.device.name in RETRYING:
            self.call("retry", "POST", "/refused/retry")
        elif luck > 0.85:
            for change in changes[:200] if luck > 0.93 else [one]:
                self.call("discard", "DELETE", f"/refused/{change['id']}", q={"c": change["id"]})

    def unsaved(self) -> None:
        self.call("unsaved", "GET", "/unsaved", limit=300)

    def status(self) -> None:
        if self.call("status", "GET", "")[0] == 404:
            self.select()

    def leave(self) -> None:
        if not self._is_archive and self.call("leave", "DELETE", "")[0] < 300:
            self.select()
            self.keep_tables()
