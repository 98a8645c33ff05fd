"""What a restore brings back of the photos that the backup lacks."""

import os

from cases.backups import _rebuild, _restore
from cases.unfinished_runs import _begin_slow_run
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(60)
def the_changes_of_an_unfinished_run_cannot_be_restored(rig: Rig) -> Seen:
    """The cluster is lost while a run fetches photos. In the control, after that run."""
    nodes = rig.start()
    tablet = rig.device("tablet")
    for _ in range(20):
        tablet.save("photo", os.urandom(500_000))
    tablet.wipe()
    run, link = _begin_slow_run(rig)
    if rig.is_control:
        run.exit_code()
    for node in nodes:
        node.wipe()
    link.cut()
    need((run.exit_code() == 0) == rig.is_control, "only the disaster cuts the run short")
    _rebuild(rig)
    plain, forced = _restore(rig), _restore(rig, "--without-payloads")
    is_explained = rig.is_control or "--without-payloads" in plain.error
    return not is_explained or "restored 22 changes" not in forced.out, f"{plain.out}, and then {forced.out}"
