"""Cuts that hold both ways. Those of the rig's firewall let through what the listener still sends."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from load import firewall
from processes import Node, Process


class Cut(NamedTuple):
    # The group of the process that dials, and the port of the node.
    group: int
    port: str
    resets: bool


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
        firewall.table("wires", -150, rules)
