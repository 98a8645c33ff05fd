"""Cutoffs under `--even-if-edited`."""

import time

from cases.seals import _expire, _far_apart
from catalogue import Seen, case
from rig import Rig
from waits import aside, need, until


@case(60)
def new_object_expires_just_after_it_was_saved_during_an_expiry(rig: Rig) -> Seen:
    """A tablet has been offline since before the rules. It returns with new objects while `cluster expire` goes
    through the types, or in the control just before."""
    link, kinds = _far_apart(rig), [f"log{number:02}" for number in range(12)]
    link.rtt = 0
    sensor, tablet = rig.device("sensor"), rig.device("tablet")
    rig.offline(tablet)
    for kind in kinds:
        rig.instep("space", "retain", "yard", "--type", kind, "--keep", "20s", "--even-if-edited", "--yes", *rig.admin)
    sensor.sync()
    old = [sensor.save(kind, {})["id"] for kind in kinds]
    need(_expire(rig).code == 0, "the periods are seen")
    time.sleep(26)
    link.rtt = 0.2
    new = [tablet.create(kind, {"new": True})["id"] for kind in kinds]

    def come_back() -> list[str]:
        rig.online(tablet)
        tablet.wake()
        tablet.flush()
        sensor.sync()
        return list(filter(sensor.has, new))

    saved = come_back() if rig.is_control else []
    expiring = aside(_expire, rig)
    if not rig.is_control:
        until(lambda: not sensor.has(old[0]), "the first type expires")
        saved = come_back()
    need(saved, "some new objects are saved")
    need(expiring.result().code == 0, "the expiry succeeds")
    sensor.sync()
    tablet.sync()
    left, refused = sum(map(sensor.has, saved)), tablet.status()["refused"]
    return left < len(saved), f"{left} of {len(saved)} saved new objects are left; {refused} others were refused"
