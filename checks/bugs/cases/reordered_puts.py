"""A laptop repeats its row, and then gets the original of one of its own puts, which changes the order of replay."""

import time

from catalogue import Seen, case
from processes import Device
from rig import Rig

JOBS = 200


def _put(device: Device, days: list[str]) -> list[str]:
    time.sleep(0.01)
    rows = [{"type": "job", "name": f"A-{number}", "patch": {"due": due}} for number, due in enumerate(days)]
    return [it["id"] for it in device.batch(rows)]


def _sync(*devices: Device) -> None:
    for device in devices:
        device.ok("PUT", "/v1/pace", {"pace": "live"})
        device.sync()
        device.ok("PUT", "/v1/pace", {"pace": "paused"})


@case(10)
def the_newest_row_is_in_no_side_once_an_older_twin_arrives(rig: Rig) -> Seen:
    """In the control the office's first step is another than the laptop's, so there is no twin."""
    rig.start()
    office, depot, laptop = (rig.device(name) for name in ("office", "depot", "laptop"))
    jobs = _put(office, ["Sunday"] * JOBS)
    _sync(office, depot, laptop)
    _put(office, ["Saturday" if rig.is_control else "Monday"] * JOBS)
    _put(depot, ["Tuesday"] * JOBS)
    _put(laptop, ["Monday"] * JOBS)
    _sync(depot, laptop)
    _put(office, ["Friday"] * JOBS)
    newest = [laptop.get(job)["value"]["due"] for job in jobs]
    _put(laptop, newest)
    _sync(office, laptop)
    lost = 0
    for job, due in zip(jobs, newest, strict=True):
        found = laptop.get(job)
        sides = [side["value"] for it in found["conflicts"] for side in it["values"]]
        lost += due not in [found["value"]["due"], *sides]
    return lost > 0, f"the newest row of {lost} of {JOBS} jobs is neither the value nor a side"
