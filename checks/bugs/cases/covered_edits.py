"""A tablet brings back a lost cutoff, and an edit that was made offline hides a later one from the nodes."""

import shutil

from cases.backups import _back_up
from cases.renewals import _pace
from cases.seals import _due_reading, _expire, _rebuild_and_restore
from cases.stranded_edits import _come_back, _restore_with_the_old_folder
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(40)
def lost_cutoff_deletes_an_edited_object_whose_last_edit_was_made_offline(rig: Rig) -> Seen:
    """Both edits are saved between two restores, and all clocks are right. In the control there is no offline edit."""
    rig.start()
    sleeper, van = rig.device("sleeper"), rig.device("van")
    reading = _due_reading(rig, sleeper, 4)
    van.sync()
    _pace(van, "paused")
    if not rig.is_control:
        van.edit(reading, {"seen": True})
    _back_up(rig)
    shutil.copytree(rig.cluster, rig.folder / "copy")
    need("expired 1" in _expire(rig).out, "the reading expires")
    sleeper.sync()
    sleeper.stop()
    _restore_with_the_old_folder(rig, restarts=False)
    crew = rig.device("crew")
    need(crew.edit(reading, {"n": 1}, "wait=saved")["saved"], "the edit is saved")
    crew.wipe()
    _pace(van, "live")
    van.sync()
    van.wipe()
    _back_up(rig)
    _rebuild_and_restore(rig)
    _come_back(rig, sleeper)
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the edited reading is gone, with no run of `cluster expire` since the edit: {is_gone}"
