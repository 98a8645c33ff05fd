"""`space revoke --when-drained` takes out a tablet that has work which the cluster lacks."""

import os
import time

from cases.backups import _back_up, _open, _rebuild, _restore
from catalogue import Seen, case
from network import Link
from processes import Process
from rig import Rig
from waits import need, until

PHOTOS = 10


@case(50)
def a_tablet_that_returns_to_a_restored_cluster_counts_as_drained(rig: Rig) -> Seen:
    """It returns while the command waits, with photos that the backup lacks. In the control the backup has them."""
    rig.start()
    link = Link()
    tablet = rig.device("tablet", link=link)
    _back_up(rig)
    photos = [tablet.save("photo", os.urandom(500_000)) for _ in range(PHOTOS)]
    if rig.is_control:
        _back_up(rig)
    tablet.stop()
    _rebuild(rig)
    need(_restore(rig).code == 0, "the backup is restored")
    _open(rig)
    revoking = Process(rig.program, rig.folder / "revoking")
    rig.processes.append(revoking)
    revoking.spawn("space", "revoke", rig.space, tablet.id, "--when-drained", *rig.admin)
    until(lambda: revoking.has_logged("waiting for"), "the command waits")
    # Its first look is after 12 s, and nothing shows that.
    time.sleep(25)
    link.shape(500)
    tablet.start()
    until(lambda: not revoking.is_running(), "the command ends", 150)
    need(revoking.exit_code() == 0, "the command succeeds")
    office = rig.device("office")
    office.sync()
    lacking = sum(not office.has(photo["id"]) for photo in photos)
    return lacking > 0, f"the cluster lacks {lacking} of {PHOTOS} photos"
