"""A tablet whose disk is sound reports damage."""

import random
import time

from catalogue import Seen, case
from rig import Rig

WARNING = "stored data is damaged"


@case(40)
def sound_tablet_reports_damage_when_erasures_meet_changes_of_selection(rig: Rig) -> Seen:
    """A tablet narrows, widens and pins while other objects are erased. In the control none is erased."""
    rig.start()
    office, tablet, draw = rig.device("office"), rig.device("tablet"), random.Random(1)
    ids = [written["id"] for written in office.fill("order", 300, 200)]
    end, rounds = time.monotonic() + 20, 0
    while time.monotonic() < end and not tablet.has_logged(WARNING):
        rounds += 1
        if rounds % 3 == 0 and not rig.is_control:
            rig.instep("space", "erase", rig.space, ids.pop(), "--yes", *rig.admin)
        tablet.call("PUT", f"{tablet.base}/objects/{draw.choice(ids[:20])}/pin?timeout_ms=30")
        tablet.call("DELETE", f"{tablet.base}/objects/{draw.choice(ids[:20])}/pin")
        office.edit(draw.choice(ids[:20]), {"n": rounds})
        tablet.select(draw.choice([["memo"], ["order"]]))
        time.sleep(draw.uniform(0, 0.08))
    rig.offline(tablet)
    tablet.kill()
    verified = rig.attempt("verify", tablet.data)
    lines = [line for line in tablet.log_file.read_text().splitlines() if WARNING in line]
    said = lines[0].partition(": ")[2] if lines else "no damage"
    return bool(lines), f"after {rounds} rounds the tablet logs: {said}; `verify` exits with {verified.code}"
