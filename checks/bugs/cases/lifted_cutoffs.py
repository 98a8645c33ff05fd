"""A cutoff that a restore has lost, and that no later expiry repeats."""

import time

from cases.seals import _expire, _retain
from cases.stranded_edits import _back_up_and_expire, _come_back, _restore_with_the_old_folder
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(30)
def expired_object_is_back_for_good_if_its_rule_was_lifted_before_the_restore(rig: Rig) -> Seen:
    """In the control the rule is not lifted."""
    rig.start()
    tablet = rig.device("tablet")
    _back_up_and_expire(rig, tablet)
    need((_expire(rig) if rig.is_control else _retain(rig, "forever")).code == 0, "the command succeeds")
    tablet.sync()
    need(not tablet.held("reading"), "the reading has expired")
    tablet.stop()
    _restore_with_the_old_folder(rig, restarts=False)
    _come_back(rig, tablet)
    for _ in range(2):
        time.sleep(4)
        _expire(rig)
    held = rig.device("office").held("reading")
    return held > 0, f"expired readings that are back after two more runs of `cluster expire`: {held}"
