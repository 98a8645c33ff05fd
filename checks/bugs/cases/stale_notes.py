"""`cluster expire` goes by its notes from before a restore."""

import time

from cases.backups import _back_up, _open, _rebuild, _restore
from cases.seals import _due_reading, _expire, _is_edit_saved
from catalogue import Seen, case
from rig import Rig
from waits import need, now

KEEP = 12


@case(30)
def an_object_expires_seconds_after_its_saved_edit_if_a_restore_comes_between(rig: Rig) -> Seen:
    """Its author is off until after the first expiry. In the control the cluster is not lost."""
    rig.start()
    tablet = rig.device("tablet")
    reading = _due_reading(rig, tablet, KEEP)
    _back_up(rig)
    need(_is_edit_saved(tablet, reading), "the edit is saved")
    edited = now()
    tablet.sync()
    tablet.stop()
    if not rig.is_control:
        _rebuild(rig)
        need(_restore(rig).code == 0, "the restore succeeds")
        _open(rig)
    said = _expire(rig).out
    age = now() - edited
    tablet.start()
    tablet.sync()
    time.sleep(1)
    is_gone = not tablet.has(reading)
    refused = tablet.status()["refused"]
    return is_gone, f"{age:.1f} s after the edit: {said}; gone from the tablet: {is_gone}; refused: {refused}"
