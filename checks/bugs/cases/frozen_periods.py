"""A tablet brings back a lost cutoff while an owner is dead."""

import shutil
import time

from cases.backups import _back_up
from cases.seals import _expire, _retain
from cases.stranded_edits import _restore_with_the_old_folder
from catalogue import Seen, case
from rig import Rig
from waits import NEVER, after, need, until, waited


@case(70)
def edit_beyond_a_lost_cutoff_is_not_saved_beside_one_dead_owner(rig: Rig) -> Seen:
    """Neither the cutoff nor its seal reaches the edited reading. In the control the tablet stays away."""
    rig.start()
    tablet, crew = rig.device("tablet"), rig.device("crew")
    need(_retain(rig, "4s").code == 0, "the rule is set")
    tablet.sync()
    tablet.save("reading", {})
    need(_expire(rig).code == 0, "the period is seen")
    time.sleep(3)
    younger = tablet.save("reading", {})["id"]
    _back_up(rig)
    shutil.copytree(rig.cluster, rig.folder / "copy")
    crew.sync()
    crew.stop()
    until(lambda: "expired 1" in _expire(rig).out, "the older reading expires", 30, 0.5)
    tablet.sync()
    need(tablet.has(younger), "the younger one stays")
    tablet.stop()
    _restore_with_the_old_folder(rig, restarts=False)
    crew.start()
    crew.sync()
    rig.nodes[-1].kill()
    time.sleep(4)
    if not rig.is_control:
        tablet.start()
    time.sleep(3)
    crew.edit(younger, {"seen": True})
    took = waited(crew.is_saved, 40)
    return took == NEVER, f"the edit is saved {after(took)}; problem: {crew.status()['problem']}"
