"""A device is revoked in a rebuilt cluster before its restore."""

import shutil
import time

from cases.backups import _open, _rebuild, _restore
from cases.lifted_cutoffs import _edit_and_expire_after_a_backup
from cases.seals import _expire, _retain
from cases.stranded_edits import _come_back
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(30)
def expired_object_is_back_for_good_if_a_device_was_revoked_before_the_restore(rig: Rig) -> Seen:
    """The backup lacks its last edit, and only a tablet has the cutoff. In the control it is revoked afterwards."""
    tablet, lost = _edit_and_expire_after_a_backup(rig)[0], rig.enrol("lost")
    need(_retain(rig, "forever").code == 0, "the rule is lifted")
    tablet.sync()
    need(not tablet.held("reading"), "the reading has expired")
    tablet.stop()
    shutil.rmtree(rig.cluster)
    (rig.folder / "copy").rename(rig.cluster)
    _rebuild(rig)
    if not rig.is_control:
        rig.revoke("yard", lost)
    need(_restore(rig).code == 0, "the restore succeeds")
    rig.revoke("yard", lost)
    _open(rig)
    _come_back(rig, tablet)
    for _ in range(2):
        time.sleep(4)
        _expire(rig)
    held = rig.device("office").held("reading")
    return held > 0, f"expired readings that are back after two more runs of `cluster expire`: {held}"
