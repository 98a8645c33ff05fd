"""A tablet gets the change that a laptop has written by itself, ahead of the put of which that is a twin."""

import os

from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import until

ROW = {"due": "Monday", "state": "open"}


def _cancelled_behind_a_photo(rig: Rig) -> tuple[Device, str]:
    """The crew has started a job. Its thrifty tablet lacks a photo, and so the cancellation that follows it."""
    rig.start()
    office, laptop, crew = (rig.device(name) for name in ("office", "laptop", "crew"))
    path = f"{office.base}/named/job/A-17"
    job = office.ok("PUT", f"{path}?wait=saved", ROW)["id"]
    crew.sync()
    crew.edit(job, {"state": "started"}, "wait=saved")
    for device in (office, laptop, crew):
        device.sync()
    crew.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    office.edit(job, os.urandom(100_000))
    office.ok("PUT", f"{path}?wait=saved", {"due": "Tuesday", "state": "cancelled"})
    if not rig.is_control:
        laptop.ok("PUT", path, ROW)
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    # Small changes reach the tablet in the order in which they were saved.
    marker = laptop.save("note", {})["id"]
    until(lambda: crew.has(marker) and crew.get(job)["heads"] == laptop.get(job)["heads"], "the crew has heard all")
    return crew, job


@case(10)
def a_repeated_put_undoes_an_edit_on_a_tablet_that_lacks_a_photo(rig: Rig) -> Seen:
    """In the control the laptop does not repeat its row."""
    crew, job = _cancelled_behind_a_photo(rig)
    value = crew.get(job)["value"]
    return value["state"] == "open", f"the crew has started the job, and its tablet shows {value}"


@case(10)
def an_edit_beats_a_put_that_it_has_not_seen_with_no_conflict(rig: Rig) -> Seen:
    """In the control the laptop does not repeat its row."""
    crew, job = _cancelled_behind_a_photo(rig)
    has_seen = crew.get(job)["value"]["state"] == "cancelled"
    crew.edit(job, {"state": "done"})
    crew.sync()
    found = crew.get(job)
    sides = [side["value"] for it in found["conflicts"] if it["path"] == "/state" for side in it["values"]]
    return not has_seen and "cancelled" not in sides, f"the value is {found['value']}; the sides of its state: {sides}"
