"""An offline laptop puts a row whose field has changed back, and stops holding the job before it has caught up."""

from collections.abc import Callable

from catalogue import Seen, case
from processes import Device
from rig import Rig

ROW = {"due": "Monday", "state": "closed"}


def _is_lost(rig: Rig, is_on_demand: bool, drop: Callable[[Device, str], object]) -> Seen:
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop")
    path = f"{office.base}/named/job/A-17"
    job = office.ok("PUT", f"{path}?wait=saved", {"due": "Monday", "state": "open"})["id"]
    laptop.sync()
    if is_on_demand:
        laptop.pin(job)
        laptop.ok("PUT", laptop.base, {"types": ["note"], "on_demand": ["job"]})
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    office.ok("PUT", f"{path}?wait=saved", {"due": "Tuesday", "state": "open"})
    laptop.ok("PUT", path, ROW)
    if not rig.is_control:
        drop(laptop, job)
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    office.sync()
    found = office.get(job)
    is_lost = found["value"] != ROW and not found["conflicts"]
    return is_lost, f"{ROW} is saved; the value is {found['value']}, with {len(found['conflicts'])} conflicts"


@case(5)
def a_put_loses_a_field_unseen_if_its_job_is_unpinned(rig: Rig) -> Seen:
    """In the control the job stays pinned."""
    return _is_lost(rig, True, lambda laptop, job: laptop.ok("DELETE", f"{laptop.base}/objects/{job}/pin"))


@case(5)
def a_put_loses_a_field_unseen_if_its_type_is_dropped(rig: Rig) -> Seen:
    """In the control the type stays selected."""
    return _is_lost(rig, False, lambda laptop, _: laptop.select(["note"]))


@case(5)
def a_put_loses_a_field_unseen_if_its_type_is_dropped_although_its_job_is_pinned(rig: Rig) -> Seen:
    """In the control the type stays selected."""

    def pin_and_drop(laptop: Device, job: str) -> None:
        laptop.pin(job)
        laptop.select(["note"])

    return _is_lost(rig, False, pin_and_drop)
