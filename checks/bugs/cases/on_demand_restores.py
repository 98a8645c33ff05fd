"""What a restore brings back of on-demand objects that were saved after the last backup."""

import os

from cases.backups import _back_up, _lacking, _open, _rebuild, _restore
from catalogue import Seen, case
from rig import Rig
from waits import need, waited


@case(40)
def a_restore_loses_a_saved_photo_that_its_author_has_freed(rig: Rig) -> Seen:
    """The tablet has room, and takes photos on demand. In the control it selects them."""
    rig.start()
    tablet = rig.device("tablet", ["order", "photo"])
    if not rig.is_control:
        tablet.ok("PUT", tablet.base, {"types": ["order"], "on_demand": ["photo"]})
    _back_up(rig)
    written = [tablet.save("order", {"n": 1}), tablet.save("photo", os.urandom(100_000))]
    tablet.sync()
    waited(lambda: not tablet.has(written[1]["id"]), 5)
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    need(tablet.syncs(60), "the tablet returns")
    tablet.flush()
    lacking = _lacking(rig, written)
    return lacking > 0, f"{lacking} of an order and its photo have not come back"
