"""Cuts that hold both ways. Those of the rig's firewall let through what the listener still sends."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from processes import FIRST_NODE_PORT, Node, Process
from waits import shell

# Those that the rig gives to its processes, one each.
GROUPS = range(20_000, 22_000)


class Cut(NamedTuple):
    # The group of the process that dials, and the port of the node.
    group: int
    port: str
    resets: bool


def _table(name: str, priority: int, rules: Iterable[str]) -> None:
    chain = "\n".join([f"chain out {{\ntype filter hook output priority {priority};", *rules, "}"])
    shell("nft", "-f", "-", given=f"table ip {name} {{}}\ndelete table ip {name}\ntable ip {name} {{\n{chain}\n}}\n")


def mark_connections() -> None:
    """Each connection to a node gets the group of the process that has dialled it."""
    marks = ", ".join(f"{group} : {group}" for group in GROUPS)
    _table("marks", -160, [f"tcp dport {FIRST_NODE_PORT}-9999 ct mark set meta skgid map {{ {marks} }}"])


def dials(callers: Iterable[Process], nodes: Iterable[Node], resets: bool = False) -> list[Cut]:
    ports = [node.address.rpartition(":")[2] for node in nodes]
    return [Cut(caller.group, port, resets) for caller in callers for port in ports]


def between(some: list[Node], others: list[Node], resets: bool = False) -> list[Cut]:
    return dials(some, others, resets) + dials(others, some, resets)


class Wires:
    def __init__(self) -> None:
        self._cuts: list[Cut] = []

    def cut(self, cuts: list[Cut]) -> None:
        self._cuts += cuts
        self._apply()

    def heal(self, cuts: list[Cut]) -> None:
        """What another call has cut too stays cut."""
        for cut in cuts:
            self._cuts.remove(cut)
        self._apply()

    @contextlib.contextmanager
    def without(self, cuts: list[Cut]) -> Iterator[None]:
        self.cut(cuts)
        yield
        self.heal(cuts)

    def _apply(self) -> None:
        # The resets that the firewall makes have to get through.
        rules = ["tcp flags & rst != 0 accept"]
        for group, port, resets in set(self._cuts):
            verdict = "reject with tcp reset" if resets else "drop"
            rules.append(f"meta l4proto tcp ct mark {group} ct original proto-dst {port} {verdict}")
        _table("wires", -150, rules)
