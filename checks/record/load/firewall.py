"""Tables of the firewall that know which process has dialled a connection, whichever end sends."""

from collections.abc import Iterable

from processes import FIRST_NODE_PORT
from waits import shell

# Those that the rig gives to its processes, one each.
GROUPS = range(20_000, 22_000)
LAST_MARKED_PORT = 9999


def table(name: str, priority: int, rules: Iterable[str]) -> None:
    chain = "\n".join([f"chain out {{\ntype filter hook output priority {priority};", *rules, "}"])
    shell("nft", "-f", "-", given=f"table ip {name} {{}}\ndelete table ip {name}\ntable ip {name} {{\n{chain}\n}}\n")


def mark_connections() -> None:
    """Each connection to a node or a box gets the group of the process that has dialled it."""
    marks = ", ".join(f"{group} : {group}" for group in GROUPS)
    table("marks", -160, [f"tcp dport {FIRST_NODE_PORT}-{LAST_MARKED_PORT} ct mark set meta skgid map {{ {marks} }}"])
