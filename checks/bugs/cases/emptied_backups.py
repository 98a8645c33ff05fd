"""All nodes of the first map start empty, which closes nothing and begins no restore epoch."""

import os

from cases.backups import _back_up, _lacking, _open
from cases.kept_photos import _photographer
from catalogue import Seen, case
from rig import Rig
from waits import until


@case(30)
def tablet_frees_lost_photos_for_a_backup_of_the_emptied_cluster(rig: Rig) -> Seen:
    """The operator makes the space again, and backs up to a new folder. The control leaves that run out."""
    nodes = rig.start()
    tablet = _photographer(rig)
    _back_up(rig)
    photos = [tablet.save("photo", os.urandom(30_000)) for _ in range(5)]
    tablet.sync()
    until(lambda: not tablet.has(photos[-1]["id"]), "the photos are out of sight")
    tablet.stop()
    for node in nodes:
        node.wipe()
    for node in nodes:
        node.start()
    rig.ready()
    rig.new_space("yard")
    rig.grant("yard", tablet)
    if not rig.is_control:
        rig.instep("cluster", "backup", rig.cluster, rig.folder / "second")
    tablet.start()
    tablet.create("order", {})
    until(lambda: nodes[0].metric("closed"), "the tablet brings back the earlier members, which closes the space")
    _open(rig)
    tablet.wake()
    tablet.sync()
    tablet.flush()
    lacking = _lacking(rig, photos)
    return lacking > 0, f"{lacking} of 5 saved photos have not come back"
