"""A tablet's unsaved work is exported, and imported at the office."""

import signal
import subprocess

from cases.exports import _export, _import, _live
from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(10)
def a_finished_import_leaves_named_objects_with_dead_ids(rig: Rig) -> Seen:
    """Its first run gets Ctrl-C. In the control it does not."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    tablet.ok("PUT", "/v1/pace", {"pace": "paused"})
    photos = tablet.fill("photo", 1000, 10)
    tablet.batch([{"type": "job", "name": f"J{at}", "patch": {"photo": it["id"]}} for at, it in enumerate(photos)])
    _export(rig, tablet, "all")
    if not rig.is_control:
        words = ["import", str(rig.folder / "all"), "--objects", "--device", str(office.data)]
        with subprocess.Popen([rig.program, *words]) as first:
            until(lambda: office.held("job") > 20, "some jobs are in", pause=0.002)
            first.send_signal(signal.SIGINT)
    early = len(_live(office, "job"))
    need(early < 1000, "the first run was interrupted")
    _import(rig, office, "all")
    held = {it["id"] for it in _live(office, "photo")}
    dead = sum(it["json"]["photo"] not in held for it in _live(office, "job"))
    return dead > 0, f"{early} were in before the last run; {dead} of 1,000 jobs name a photo that the space lacks"
