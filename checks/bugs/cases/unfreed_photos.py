"""A tablet keeps photos for the backup, and is opened only for as long as a save takes."""

import os

from cases.backups import _back_up
from cases.kept_photos import _photographer
from catalogue import Seen, case
from network import Link
from processes import Device, Process
from rig import Rig
from waits import need, until

RUNS = 6


def _payloads(tablet: Device) -> int:
    return sum(len(files) for folder, _, files in os.walk(tablet.data) if "payloads" in folder)


def _save_an_order(rig: Rig, tablet: Device) -> None:
    command, order = Process(rig.program, rig.folder / "command"), rig.folder / "order.json"
    command.group = tablet.group
    rig.processes.append(command)
    order.write_text("{}")
    command.spawn("put", order, "--type", "order", "--wait", "-d", tablet.data)
    need(command.exit_code() == 0, "the order is saved")


@case(20)
def a_tablet_that_only_saves_never_frees_its_backed_up_photos(rig: Rig) -> Seen:
    """An office writes a type that the tablet skips. In the control the tablet is running when it saves."""
    rig.start()
    tablet, office = _photographer(rig), rig.device("office")
    _back_up(rig)
    tablet.save("order", {})
    photos = [tablet.save("photo", os.urandom(100_000)) for _ in range(10)]
    tablet.sync()
    until(lambda: not any(tablet.has(it["id"]) for it in photos), "the photos are out of sight")
    tablet.stop()
    Link(rtt=0.1).carry(tablet, rig.nodes)
    if rig.is_control:
        tablet.start()
    for _ in range(RUNS):
        office.fill("note", 2000, 50)
        office.sync()
        _back_up(rig)
        _save_an_order(rig, tablet)
    kept = _payloads(tablet)
    return kept > 0, f"{kept} of 10 photos are still on its disk after {RUNS} backups, each followed by a save"
