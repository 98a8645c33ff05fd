"""Two importers take turns, and each syncs before it puts. One's clock is half a minute ahead."""

from pathlib import Path

from catalogue import Seen, case
from rig import Rig


@case(5)
def a_put_that_follows_another_is_in_conflict_with_it(rig: Rig) -> Seen:
    """In the control the clocks agree."""
    rig.start()
    office, laptop = rig.device("office"), rig.enrol("laptop")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    ahead = "+0" if rig.is_control else "+30"
    laptop.environment = {"LD_PRELOAD": str(library), "FAKETIME": ahead, "DONT_FAKE_MONOTONIC": "1"}
    laptop.start()
    laptop.select("all")
    path = f"{office.base}/named/job/A-17?wait=saved"
    for device, due, state in [(office, "Monday", "open"), (laptop, "Tuesday", "open"), (office, "Tuesday", "closed")]:
        device.sync()
        job = device.ok("PUT", path, {"due": due, "state": state})["id"]
    # Nor does the newest row settle it.
    for device in (laptop, office):
        device.sync()
        device.ok("PUT", path, {"due": "Tuesday", "state": "closed"})
    conflicts = {it["path"]: [side["value"] for side in it["values"]] for it in office.get(job)["conflicts"]}
    return bool(conflicts), f"three puts in a row, each after a sync, leave the conflicts {conflicts}"
