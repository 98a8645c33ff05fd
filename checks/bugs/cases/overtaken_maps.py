"""Tablets keep photos for the backup, and hear of a run of the restored cluster before they hear of its map."""

import os
import time

from cases.backups import _back_up, _open, _restore
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import Repeating, need, waited

TABLETS = 24


def _photographer(rig: Rig, number: int) -> Device:
    tablet = rig.device(f"tablet{number}", ["order"])
    tablet.ok("PUT", tablet.base, {"types": ["order"], "on_demand": ["photo"]})
    tablet.sync()
    return tablet


@case(40)
def tablet_frees_lost_photos_on_a_verdict_that_overtakes_the_map(rig: Rig) -> Seen:
    """The nodes' folders are put back, while the tablets go on writing. In the control no run follows `open`."""
    rig.start()
    tablets = [_photographer(rig, number) for number in range(TABLETS)]
    _back_up(rig)
    rig.back_up()
    photos = [tablet.save("photo", os.urandom(30_000))["id"] for tablet in tablets]
    for tablet in tablets:
        tablet.sync()
    with Repeating(0.05, lambda: [tablet.create("order", {}) for tablet in tablets]):
        rig.restore(rig.nodes)
        need(_restore(rig).code == 0, "the restore succeeds")
        time.sleep(3)
        _open(rig)
        if not rig.is_control:
            _back_up(rig)
        time.sleep(3)
    for tablet in tablets:
        tablet.sync()
    office = rig.device("office")
    waited(lambda: all(map(office.has, photos)), 15)
    lacking = sum(not office.has(photo) for photo in photos)
    return lacking > 0, f"{lacking} of {TABLETS} saved photos, one from each tablet, have not come back"
