"""Waits for a save that only a node could confirm."""

import os
import time

from catalogue import Seen, case
from processes import Device, Json
from rig import Rig
from waits import now, until


def _freed_photo(rig: Rig) -> tuple[Device, Json]:
    rig.start()
    tablet = rig.device("tablet", ["work_order"])
    tablet.ok("PUT", tablet.base, {"types": ["work_order"], "on_demand": ["photo"]})
    tablet.ok("PUT", "/v1/pace", {"pace": "paused"})
    photo = tablet.create("photo", os.urandom(50_000))
    tablet.edit(photo["id"], {"caption": "Cracked clip"})
    tablet.ok("PUT", "/v1/pace", {"pace": "live"})
    tablet.sync()
    until(lambda: tablet.get(photo["id"])["state"] == "skipped", "the photo is saved and freed")
    return tablet, photo


@case(20)
def an_offline_wait_for_a_saved_photo_takes_its_whole_time_out(rig: Rig) -> Seen:
    """The manual promises `not_held`. In the control the tablet has its network."""
    tablet, photo = _freed_photo(rig)
    if not rig.is_control:
        rig.offline(tablet)
    tablet.restart()
    time.sleep(3)
    began = now()
    _, reply = tablet.call(
        "GET", f"{tablet.base}/objects/{photo['id']}/changes/{photo['change']}/saved?timeout_ms=15000"
    )
    return reply.get("error") == "timed_out", f"the wait gives {reply} after {now() - began:.0f} s"
