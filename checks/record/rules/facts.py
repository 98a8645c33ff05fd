"""What follows from a record as a whole: what was written, saved, refused and kept, and when."""

import bisect
from collections import defaultdict
from operator import itemgetter

from record import APPS, FRESH, Json
from rules.changes import Changes
from rules.lifetimes import Lifetimes
from rules.log import NEVER, WRITES, Log, overlaps, writes_of
from rules.replay import Replay
from rules.sights import Sight, sights_in

# A device and the number of a space.
Member = tuple[str, int]


def by_member(entries: list[Json]) -> dict[Member, list[Json]]:
    groups = defaultdict(list)
    for entry in entries:
        groups[entry["d"], entry["s"]].append(entry)
    return groups


class Facts:
    def __init__(self, entries: list[Json]) -> None:
        self.log = log = Log(entries)
        self.changes, self.sights, self.lifetimes = Changes(log), list(sights_in(log)), Lifetimes(log)
        self.grants = by_member(log.of("grant"))
        self._syncs = by_member(sorted(log.ok("sync"), key=itemgetter("t1")))
        self._widenings = by_member(log.of("select", "pin", "fetch", "retry"))
        self._breaks = self._find_breaks()
        # Exit 3 says that nothing was erased.
        self._erasing_from = {entry["o"]: entry["t0"] for entry in reversed(log.of("erase")) if entry["code"] != 3}
        # Each object's type and space.
        self.type: dict[str, str] = {}
        self.space: dict[str, int] = {}
        self._note_objects()
        self.replay = Replay(self.changes, self.type)
        # The request that has made each change.
        self.wrote: dict[str, Json] = {}
        self._note_writes()
        # When a change was first known to be saved, and the answers that told its author so.
        self.saved: dict[str, float] = {}
        self.told: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self._note_saves()
        # The changes that a disaster may have taken. They are left out of `saved` and `told`.
        self.shaky = self._take_out_shaky()
        self._due = {object_id: self._saves_of(ids) for object_id, ids in self.changes.of.items()}
        self.refusals = self._find_refusals()
        self.absences = self._find_absences()
        # The objects and changes that the cluster has at the end.
        self.end = {it["id"]: it for entry in log.ok("list") if entry["d"] == FRESH for it in entry["r"]["objects"]}
        self.kept = {it["id"] for entry in log.ok("hist") if entry["d"] == FRESH for it in entry["r"]["changes"]}

    def _find_breaks(self) -> dict[Member, list[float]]:
        breaks = defaultdict(list)
        for entry in self.log.of("put back", "rot"):
            for space in self.log.of("space"):
                breaks[entry["d"], space["s"]].append(entry["t0"])
        for entry in self.log.of("leave"):
            if entry["st"] < 300:
                breaks[entry["d"], entry["s"]] += [entry["t0"], entry["t1"]]
        return {member: sorted(times) for member, times in breaks.items()}

    def _note_objects(self) -> None:
        for entry in self.log.ok(*WRITES):
            for item, write in zip(entry["q"]["items"], writes_of(entry), strict=False):
                # A device that has rejoined may not know the rule, and then dates nothing.
                is_dated = item["t"] == "read" and "o" not in item and not self.era(entry, entry["t1"])
                if is_dated and write["id"] not in self.type:
                    key_ms = entry["q"].get("key", "").partition("@")[2]
                    born = int(key_ms) / 1000 if key_ms else entry["t0"] + min(0, self.changes.skew[entry["d"]])
                    self.lifetimes.note_birth(write["id"], born)
                self.type.setdefault(write["id"], item["t"])
                self.space[write["id"]] = entry["s"]
        for entry, object_id, item in self.sights:
            if "type" in item:
                self.type.setdefault(object_id, item["type"])
                self.space[object_id] = entry["s"]
            if item.get("expires_ms"):
                self.lifetimes.note_expires(object_id, entry, item["expires_ms"])

    def _note_writes(self) -> None:
        for entry in self.log.ok(*WRITES):
            for item, write in zip(entry["q"]["items"], writes_of(entry), strict=False):
                is_new = "key" not in entry["q"] and "name" not in item
                if change := self.changes.all.get(write["change"]):
                    is_new = change.author == entry["d"] and self.changes.made_at(write["change"]) > entry["t0"] - 0.001
                if is_new and not write.get("unchanged"):
                    self.wrote.setdefault(write["change"], entry)

    def _note_saves(self) -> None:
        def note(change: str, entry: Json, tells_author: bool = True) -> None:
            self.saved[change] = min(entry["t1"], self.saved.get(change, NEVER))
            if tells_author:
                self.told[entry["d"], change].append(entry)

        for entry, _, item in self.sights:
            for head in item.get("heads", ()):
                if head in self.changes.all and self.changes.all[head].author != entry["d"]:
                    note(head, entry, tells_author=False)
        for entry in self.log.ok(*WRITES):
            for write in writes_of(entry):
                if write["saved"]:
                    note(write["change"], entry)
        for entry in self.log.ok("saved"):
            note(entry["q"]["c"], entry)
        for event in self.log.events:
            if event["event"] == "saved":
                note(event["change"], event)
        for entry in self.log.ok("hist"):
            for item in entry["r"]["changes"]:
                if item["saved"] and item["kind"] != "root":
                    note(item["id"], entry, self.changes.all[item["id"]].author == entry["d"])

    def _take_out_shaky(self) -> set[str]:
        made = {write["change"]: entry["t0"] for entry in reversed(self.log.ok(*WRITES)) for write in writes_of(entry)}
        made = dict.fromkeys(self.saved, 0.0) | made | {it: self.changes.made_at(it) for it in self.changes.all}
        shaky = {
            change
            for disaster in self.log.of("disaster")
            for change, time in made.items()
            if time < disaster["t1"] and self.saved.get(change, NEVER) > disaster["backup"]
        }
        # Before the shaky ones are taken out.
        self.ever_saved = dict(self.saved)
        for change in shaky:
            self.saved.pop(change, None)
        for key in [key for key in self.told if key[1] in shaky]:
            del self.told[key]
        return shaky

    def _saves_of(self, ids: list[str]) -> tuple[list[float], list[int]]:
        times, masks = [], [0]
        for time, change in sorted((self.saved[it], it) for it in ids if it in self.saved):
            times.append(time)
            masks.append(masks[-1] | self.changes.bit[change])
        return times, masks

    def _find_refusals(self) -> dict[str, list[tuple[Json, Json]]]:
        """For each change, the events and then the lists that call it refused, each with what it says."""
        refusals = defaultdict(list)
        for event in self.log.events:
            if event["event"] == "refused":
                refusals[event["change"]].append((event, event))
        for entry in self.log.ok("refused"):
            for item in entry["r"]["changes"]:
                refusals[item["id"]].append((entry, item))
        return dict(refusals)

    def _find_absences(self) -> list[Sight]:
        """The objects that a list lacks, although they were saved before that device's last sync."""
        objects, absences = defaultdict(list), []
        for object_id, kind in self.type.items():
            objects[self.space[object_id], kind].append(object_id)
        for entry in self.log.ok("list"):
            synced, listed = self.synced(entry), {item["id"] for item in entry["r"]["objects"]}
            for object_id in objects[entry["s"], entry["q"]["type"]]:
                if object_id not in listed and self.saved_before(object_id, synced):
                    absences.append(Sight(entry, object_id, {}))
        return absences

    def era(self, entry: Json, time: float) -> int:
        """How often the entry's device had lost its state of the space by then, through leaving, a copy or damage."""
        return bisect.bisect(self._breaks.get((entry["d"], entry["s"]), []), time)

    def in_one_era(self, earlier: Json, later: Json) -> bool:
        return self.era(later, earlier["t0"]) == self.era(later, later["t1"])

    def saved_before(self, object_id: str, time: float) -> int:
        times, masks = self._due.get(object_id, ([], [0]))
        return masks[bisect.bisect_left(times, time)]

    def synced(self, entry: Json) -> float:
        """When the last sync began that this device had ended before the entry, or else 0."""
        syncs = self._syncs[entry["d"], entry["s"]]
        place = bisect.bisect(syncs, entry["t0"], key=itemgetter("t1"))
        return float(syncs[place - 1]["t0"]) if place and self.in_one_era(syncs[place - 1], entry) else 0

    def may_have_widened(self, entry: Json, since: float) -> bool:
        return any(overlaps(it, since, entry["t1"]) for it in self._widenings[entry["d"], entry["s"]])

    def may_be_erased(self, object_id: str, by: float = NEVER) -> bool:
        return bool(self._erasing_from.get(object_id, NEVER) < by)

    def may_have_expired(self, object_id: str, by: float = NEVER) -> bool:
        return self.type.get(object_id) == "read" and self.lifetimes.first_chance(object_id, self.space[object_id]) < by

    def may_be_gone(self, object_id: str, by: float = NEVER) -> bool:
        return self.may_be_erased(object_id, by) or self.may_have_expired(object_id, by)

    def runs(self, entry: Json, release: str) -> bool:
        """Whether the entry is of an app's device that had yet to be upgraded from that release."""
        if self.log.of("begin")[0].get("earlier") != release or entry["d"] not in APPS:
            return False
        return not any(it["d"] == entry["d"] and it["t0"] < entry["t0"] for it in self.log.of("upgraded"))

    def has_one_thread(self) -> bool:
        """Whether only one thread of each device writes, selects, pins and discards. Some rules need that."""
        return "crowd" not in self.log.parts
