"""A tablet's clock is ahead, and a node's folder from before an expiry is restored."""

from pathlib import Path

from cases.backups import _open, _rebuild
from cases.rescued_spaces import _copy_of_a_folder
from cases.seals import _due_reading, _expire
from catalogue import Seen, case
from rig import Rig
from waits import until


@case(30)
def restore_revives_expired_objects_if_a_tablets_clock_was_ahead(rig: Rig) -> Seen:
    """In the control the clock is right."""
    rig.start()
    tablet, library = rig.enrol("tablet"), next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    ahead = "+0" if rig.is_control else "+1h"
    tablet.environment = {"LD_PRELOAD": str(library), "FAKETIME": ahead, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    tablet.start()
    tablet.select("all")
    tablet.save("reading", {})
    tablet.wipe()
    office = rig.device("office")
    _due_reading(rig, office, 4)
    found = _copy_of_a_folder(rig)
    until(lambda: _expire(rig).code == 0 and office.syncs(5) and not office.held("reading"), "they expire", 20, 1)
    office.wipe()
    _rebuild(rig)
    rig.instep("cluster", "restore", rig.cluster, found, "--yes")
    _open(rig)
    back = rig.device("newcomer").held("reading")
    return back > 0, f"{back} expired readings are back"
