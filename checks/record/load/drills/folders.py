"""Copies of a node's folder, and the ways in which one comes back."""

import shutil
from enum import Enum
from pathlib import Path

from load.drills.cluster import frozen
from processes import Node


class Copy(Enum):
    OLD = "of any age"
    NEW = "made just now"
    BACKUP = "made under the map in force"


def path_of(node: Node, copy: Copy) -> Path:
    return node.log_file.with_suffix(f".{copy.name.lower()}")


def take(node: Node, copy: Copy) -> None:
    """As an atomic snapshot of the file system would."""
    shutil.rmtree(path_of(node, copy), ignore_errors=True)
    with frozen(node):
        shutil.copytree(node.data, path_of(node, copy))


def back_up(nodes: list[Node]) -> None:
    """One after another, so their logs end at different times. The last may then have a record whose large payload came
    only to the earlier ones, and after their copies. So each copy gets the payloads that its node has at the end."""
    for node in nodes:
        take(node, Copy.BACKUP)
    for node in nodes:
        with frozen(node):
            for payload in node.data.glob("payloads/*/*/*"):
                copied = path_of(node, Copy.BACKUP) / payload.relative_to(node.data)
                if not payload.suffix and not copied.exists():
                    copied.parent.mkdir(parents=True, exist_ok=True)
                    copied.with_suffix(".part").unlink(missing_ok=True)
                    shutil.copy2(payload, copied)


def put_back(node: Node, copy: Copy) -> None:
    node.wipe()
    shutil.copytree(path_of(node, copy), node.data)


def roll_back(node: Node, copy: Copy) -> None:
    """As a snapshot does it: the file whose birth time would show a copy stays the same file."""
    node.kill()
    mark = next(node.data.glob("born-*")).rename(node.data.with_name("mark"))
    put_back(node, copy)
    mark.replace(next(node.data.glob("born-*")))
