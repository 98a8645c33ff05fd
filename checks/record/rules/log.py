"""A record's entries, by kind and in the order in which they began."""

from collections import defaultdict
from operator import itemgetter

from record import Json

NEVER = float("inf")
WRITES = ("create", "edit", "delete", "batch", "put")


def writes_of(entry: Json) -> list[Json]:
    """What a successful write has answered for each of its items."""
    return list(entry["r"].get("writes", [entry["r"]]))


def overlaps(entry: Json, start: float, end: float) -> bool:
    return bool(entry["t1"] > start and entry["t0"] < end)


class Log:
    def __init__(self, entries: list[Json]) -> None:
        self.entries = sorted(entries, key=itemgetter("t0"))
        self._by_kind: dict[str, list[Json]] = defaultdict(list)
        aftermath = next((entry["t0"] for entry in self.entries if entry["k"] == "aftermath"), NEVER)
        for entry in self.entries:
            # Most promises end at the disasters of the aftermath, which its witnesses are there to judge.
            is_of_a_member = "st" in entry or entry["k"] == "grant"
            if entry["t0"] < aftermath or not is_of_a_member:
                self._by_kind[entry["k"]].append(entry)
        self.zero: float = self.entries[0]["t0"]
        self.parts: list[str] = self.of("begin")[0]["parts"]
        # Drills are played on busy machines, so their runs are held to no limit of time but those of the guarantees.
        self.is_drilled = "drills" in self.parts
        self.has_ended = bool(self.of("end"))
        # From then on nothing changes, and the entries show what is left.
        self.final: float = self.of("final")[0]["t0"] if self.has_ended else NEVER
        self.events: list[Json] = [
            event | {"k": "event", "d": entry["d"], "s": entry["s"], "t0": event["t"], "t1": event["t"]}
            for entry in self.of("events")
            for event in entry["r"]
        ]

    def of(self, *kinds: str) -> list[Json]:
        if len(kinds) == 1:
            return self._by_kind[kinds[0]]
        return sorted((entry for kind in kinds for entry in self._by_kind[kind]), key=itemgetter("t0"))

    def ok(self, *kinds: str) -> list[Json]:
        return [entry for entry in self.of(*kinds) if entry["st"] in (200, 202, 204)]

    def surely_holds(self, command: Json) -> bool:
        """A restore may lose what a space's own admin has done, unless the backup or a repair has copied that."""
        if command["code"] != 0 or not command["by_own_admin"]:
            return bool(command["code"] == 0)
        repairs = [it["t1"] for it in self.of("repair") if it["code"] == 0 and it["t0"] > command["t1"]]
        copied = min(repairs, default=NEVER)
        return not any(overlaps(command, it["backup"], it["t1"]) and copied > it["t0"] for it in self.of("disaster"))

    def in_force(self, commands: list[Json], start: float, end: float) -> list[Json]:
        """Of commands that each replace the last, those that may have counted at some time in a span."""
        for place in reversed(range(len(commands))):
            if place == 0 or (commands[place]["t1"] < start and self.surely_holds(commands[place])):
                return [command for command in commands[place:] if command["t0"] < end]
        return []
