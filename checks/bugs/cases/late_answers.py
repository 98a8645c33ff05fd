"""`cluster expire` waits for its answer while the cluster is lost and rebuilt."""

import subprocess

from cases.backups import _back_up, _open, _rebuild, _restore
from cases.seals import _due_reading, _is_edit_saved
from catalogue import Seen, case
from rig import Rig
from waits import need, now

KEEP = 12


def _answer_late(rig: Rig, is_opened_first: bool) -> Seen:
    """An old reading is edited after the question, and after the backup. In the control the cluster is not lost."""
    rig.start()
    tablet = rig.device("tablet")
    reading = _due_reading(rig, tablet, KEEP)
    _back_up(rig)
    line, pipe = [str(rig.program), "cluster", "expire", str(rig.cluster)], subprocess.PIPE
    with subprocess.Popen(line, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True) as expire:
        need(expire.stdout and "would expire" in expire.stdout.readline(), "the command asks")
        need(_is_edit_saved(tablet, reading), "the edit is saved")
        edited = now()
        tablet.sync()
        tablet.stop()
        if not rig.is_control:
            _rebuild(rig)
            need(_restore(rig).code == 0, "the restore succeeds")
            if is_opened_first:
                _open(rig)
        said = expire.communicate("y\n", timeout=100)[0].strip().rpartition("\n")[2]
    age = now() - edited
    if not rig.is_control and not is_opened_first:
        _open(rig)
    tablet.start()
    tablet.sync()
    is_gone = not tablet.has(reading)
    return is_gone, f"{age:.1f} s after the edit: {said}; gone from the tablet: {is_gone}"


@case(30)
def an_expiry_that_spans_a_rebuild_deletes_an_object_that_was_just_edited(rig: Rig) -> Seen:
    return _answer_late(rig, is_opened_first=True)


@case(30)
def so_it_does_while_the_space_is_closed(rig: Rig) -> Seen:
    return _answer_late(rig, is_opened_first=False)
