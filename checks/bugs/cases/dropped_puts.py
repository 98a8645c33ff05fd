"""A device puts a row whose field has changed back, and is not there to see that an older put has changed it."""

from collections.abc import Callable
from pathlib import Path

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


@case(5)
def a_put_loses_a_field_unseen_once_its_importer_has_ended(rig: Rig) -> Seen:
    """The newest row is saved before an older offline one arrives. In the control its importer goes on."""
    rig.start()
    office, laptop, crew = rig.device("office"), rig.device("laptop"), rig.device("crew")
    path = f"{office.base}/named/job/A-17"
    job = office.ok("PUT", f"{path}?wait=saved", {"due": "Monday", "state": "open"})["id"]
    laptop.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    laptop.ok("PUT", path, {"due": "Tuesday", "state": "open"})
    office.sync()
    office.ok("PUT", f"{path}?wait=saved", ROW)
    office.sync()
    if not rig.is_control:
        office.stop()
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    if rig.is_control:
        office.sync()
    crew.sync()
    found = crew.get(job)
    sides = [side["value"] for it in found["conflicts"] if it["path"] == "/due" for side in it["values"]]
    return "Monday" not in sides, f"the value is {found['value']}; the sides of its day: {sides}"


@case(5)
def a_clock_that_is_behind_hides_the_conflict_of_a_put(rig: Rig) -> Seen:
    """An offline laptop closes a job and opens it again. Then the office closes it. In the control the clocks agree."""
    rig.start()
    laptop, office = rig.device("laptop"), rig.enrol("office")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    behind = "+0" if rig.is_control else "-600"
    office.environment = {"LD_PRELOAD": str(library), "FAKETIME": behind, "DONT_FAKE_MONOTONIC": "1"}
    office.start()
    office.select("all")
    path = f"{laptop.base}/named/job/A-17"
    job = laptop.ok("PUT", f"{path}?wait=saved", {"state": "open"})["id"]
    office.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    for device, state in [(laptop, "closed"), (laptop, "open"), (office, "closed")]:
        device.ok("PUT", path, {"state": state})
    office.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    found = laptop.get(job)
    is_lost = found["value"]["state"] != "closed" and not found["conflicts"]
    return is_lost, f"the value is {found['value']}, with {len(found['conflicts'])} conflicts"


@case(5)
def a_repeated_row_that_has_lost_stays_lost_at_the_next_import(rig: Rig) -> Seen:
    """The laptop drops the type after a put that writes nothing, which is a limit. In the control it keeps the type."""
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop")
    path = f"{office.base}/named/job/A-17"
    job = office.ok("PUT", f"{path}?wait=saved", ROW)["id"]
    laptop.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    office.ok("PUT", f"{path}?wait=saved", ROW | {"due": "Tuesday"})
    laptop.ok("PUT", path, ROW)
    if not rig.is_control:
        laptop.select(["note"])
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    laptop.select("all")
    laptop.sync()
    sides = [side["value"] for it in laptop.get(job)["conflicts"] for side in it["values"]]
    laptop.ok("PUT", f"{path}?wait=saved", ROW)
    office.sync()
    found = office.get(job)
    is_mended = sides == ["Monday", "Tuesday"] and found["value"] == ROW and not found["conflicts"]
    return not is_mended, f"with the type back, the sides are {sides}; after the next put it is {found['value']}"


@case(5)
def the_two_releases_disagree_on_repeated_and_overwritten_rows(rig: Rig) -> Seen:
    """Each repeats an outdated row, and the new one overwrites an edit. The control has only the new release."""
    rig.start()
    office, new, old = rig.device("office"), rig.device("new"), rig.enrol("old")
    if not rig.is_control:
        old.program = rig.program.with_name("instep-0.10.0")
    old.start()
    old.select("all")
    jobs = []
    for laptop in (new, old):
        path = f"{office.base}/named/job/{laptop.name}"
        jobs.append(office.ok("PUT", f"{path}?wait=saved", ROW)["id"])
        laptop.sync()
        laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
        office.ok("PUT", f"{path}?wait=saved", ROW | {"due": "Tuesday"})
        laptop.ok("PUT", path, ROW)
        laptop.ok("PUT", "/v1/pace", {"pace": "live"})
        laptop.sync()
    old.edit(jobs[0], {"state": "started"}, "wait=saved")
    new.sync()
    new.ok("PUT", f"{office.base}/named/job/new?overwrite=true&wait=saved", ROW | {"due": "Tuesday"})
    old.sync()
    values = [device.get(job)["value"] for device in (new, old) for job in jobs]
    sides = [[side["value"] for it in new.get(job)["conflicts"] for side in it["values"]] for job in jobs]
    is_right = values == [ROW | {"due": "Tuesday"}] * 4 and sides == [["Monday", "Tuesday"]] * 2
    return not is_right, f"the values are {values}, and the new release shows the sides {sides}"
