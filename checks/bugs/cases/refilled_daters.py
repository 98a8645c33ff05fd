"""A node that has missed a run of the backup dates a photo, and then learns of that run from its peers."""

import os

from cases.backups import _back_up, _lacking
from cases.kept_photos import _photographer, _restore_with
from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(30)
def tablet_frees_a_photo_that_no_backup_has_once_its_node_is_refilled(rig: Rig) -> Seen:
    """The node is down during a run, saves a photo, and loses its disk. In the control it only restarts."""
    ailing, *others = rig.start()
    _back_up(rig)
    ailing.stop()
    _back_up(rig)
    ailing.start()
    need(rig.is_healthy(60), "the cluster is healthy")
    tablet = _photographer(rig)
    rig.firewall.cut(tablet, others, resets=True)
    photo = tablet.save("photo", os.urandom(100_000))
    tablet.sync()
    until(lambda: not tablet.has(photo["id"]), "the photo is out of sight")
    ailing.stop()
    if not rig.is_control:
        ailing.wipe()
    ailing.start()
    need(rig.is_healthy(60), "the cluster is healthy")
    tablet.wake()
    order = tablet.save("order", {"n": 1})
    tablet.sync()
    rig.firewall.heal(tablet, others)
    _restore_with(rig, tablet)
    lacking = _lacking(rig, [photo, order])
    return lacking > 0, f"{lacking} of an order and its photo have not come back"
