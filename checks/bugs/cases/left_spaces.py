"""What one space does is held against another."""

import json
import time

from catalogue import Seen, case
from rig import Rig
from waits import aside, need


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


@case(20)
def live_query_says_that_the_device_is_closed_when_its_space_is_left(rig: Rig) -> Seen:
    """The device runs on, so the answer should name the space. In the control the space is not left."""
    rig.start()
    tablet = rig.device("tablet")
    asked, statuses = {"sql": 'SELECT count(*) FROM "order"'}, list[int]()
    # It is a race, which the query loses about one time in five.
    while len(statuses) < (10 if rig.is_control else 150) and 503 not in statuses:
        tablet.select("all")
        tablet.sync()
        tablet.ok("PUT", f"{tablet.base}/tables/order", {})
        after = tablet.ok("POST", f"{tablet.base}/query", asked)["next"]
        waiting = aside(tablet.call, "POST", f"{tablet.base}/query?timeout_ms=1500", asked | {"after": after})
        time.sleep(0.2)
        if not rig.is_control:
            tablet.ok("DELETE", tablet.base)
        statuses.append(waiting.result()[0])
    return 503 in statuses, f"{len(statuses)} waiting queries ended with {sorted(set(statuses))}"
