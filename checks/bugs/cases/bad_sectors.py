"""Damage to a node's disk that the manual says it mends, and that it does not."""

import os
import time

from catalogue import Seen, case
from disks import PAGE, FaultyDisk, overwrite
from rig import Rig
from waits import NEVER, after, need, waited

LOG = "store/log/00000000"
PARITY_WRITTEN_AFTER = 6


def _one_unreadable_page(rig: Rig, file: str, offset: int) -> Seen:
    """A write of the page would clear it. In the control it is in the middle of the log."""
    node = rig.init()[0]
    disk = rig.disk(FaultyDisk, 200, node)
    rig.start()
    writer = rig.device("writer")
    writer.fill("note", 2000, 100)
    writer.flush()
    time.sleep(PARITY_WRITTEN_AFTER)
    node.stop()
    path = node.data / (LOG if rig.is_control else file)
    disk.spoil(path, 100_000 if rig.is_control else offset % path.stat().st_size)

    def is_well() -> bool:
        return node.is_ready() and node.digest(rig.space) == writer.status()["digest"]

    for start in range(2):
        node.kill()
        node.start()
        writer.save("note", {"n": start})
        if waited(lambda: not node.is_running() or is_well(), 30) < NEVER and node.is_running():
            return False, "the node is ready and current"
    return True, "after two starts the node " + (f"says {node.ask('/readyz')}" if node.is_running() else "has exited")


@case(70)
def at_the_end_of_the_log_puts_a_node_out(rig: Rig) -> Seen:
    return _one_unreadable_page(rig, LOG, -1)


@case(70)
def in_one_copy_of_the_ledger_puts_a_node_out(rig: Rig) -> Seen:
    return _one_unreadable_page(rig, "ledger-0", 0)


@case(70)
def in_the_format_file_puts_a_node_out(rig: Rig) -> Seen:
    return _one_unreadable_page(rig, "store/format", 0)


@case(90)
def in_the_parity_stops_the_scrub(rig: Rig) -> Seen:
    """The page is one that two stripes share, and a payload is damaged. In the control it is the page before."""
    node = rig.init()[0]
    disk = rig.disk(FaultyDisk, 200, node)
    rig.start()
    writer, photo = rig.device("writer"), os.urandom(500_000)
    writer.fill("note", 1500, 10_000)
    writer.flush()
    writer.save("photo", photo)
    writer.fill("note", 100, 10_000)
    writer.flush()
    writer.kill()
    time.sleep(PARITY_WRITTEN_AFTER)
    node.stop()
    (payload,) = node.data.glob("payloads/*/*/*")
    overwrite(node.data / LOG, 10 << 20, bytes(512))
    overwrite(payload, 200_000, bytes(512))
    disk.spoil(node.data / "store/parity/00000000", (7 if rig.is_control else 8) * PAGE)
    node.start()
    rig.ready()
    took = waited(lambda: payload.read_bytes().startswith(photo), 75, 0.5)
    return took == NEVER, f"the payload was mended {after(took)}"


@case(25)
def five_in_a_refilled_log_set_it_apart(rig: Rig) -> Seen:
    """Parity is said to mend eight pages in a mebibyte. The control has eight, in a log that was never refilled."""
    node = rig.start()[0]
    spaces = rig.spaces(2)
    writer = rig.device("writer", spaces=spaces)
    for space, count in zip(spaces, (100, 20_000), strict=True):
        writer.at(space).fill("note", count, 100)
        writer.at(space).flush()
    if not rig.is_control:
        node.wipe()
        node.start()
        rig.ready()
    time.sleep(PARITY_WRITTEN_AFTER)
    node.stop()
    log = max((node.data / "store/log").iterdir(), key=lambda file: file.stat().st_size)
    pages = 8 if rig.is_control else 5
    for page in range(pages):
        overwrite(log, ((2 << 20) // PAGE + 10 + 20 * page) * PAGE, bytes(PAGE))
    node.start()
    took = waited(lambda: node.has_logged("is set apart") or node.metric("mended_blocks_total") >= pages, 40)
    need(took < NEVER, "the damage is found")
    time.sleep(3)
    is_apart = node.has_logged("is set apart")
    return is_apart, f"{pages} bad pages " + ("set the log apart" if is_apart else "were mended")
