"""What one space does is held against another."""

import json
import time

from catalogue import Seen, case
from rig import Rig
from waits import need


@case(35)
def tablet_that_has_left_one_space_is_never_listed_as_in_step_again(rig: Rig) -> Seen:
    """It is still a member of that space. In the control it stays in both."""
    rig.start()
    spaces = rig.spaces(2)
    tablet = rig.device("tablet", spaces=spaces)
    time.sleep(2)
    if not rig.is_control:
        tablet.ok("DELETE", tablet.base)
    time.sleep(30)
    need(tablet.at(spaces[1]).status()["in_step"], "the tablet is in step")
    listed = json.loads(rig.instep("cluster", "devices", rig.cluster, "--json"))
    row = next(row for row in listed if row["id"] == tablet.id)
    lag = (row["last_seen_ms"] - (row["last_in_step_ms"] or 0)) / 1000
    return lag > 15, f"it is listed as last in step {lag:.0f} s before it was last seen"
