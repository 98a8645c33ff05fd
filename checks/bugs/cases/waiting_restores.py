"""Devices save while a restore waits for its operator's answer."""

import shutil
import subprocess

from cases.seals import _due_reading, _expire, _rebuild_and_restore
from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(30)
def a_restore_deletes_what_was_saved_while_it_asked(rig: Rig) -> Seen:
    """An old node's folder has a cutoff that the open space lacks. In the control the readings are saved before the
    restore begins."""
    nodes = rig.start()
    office, copy, found = rig.device("office"), rig.folder / "copy", rig.folder / "found"
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, copy)
    _due_reading(rig, office, 12)
    need("expired 1" in _expire(rig).out, "the reading expires")
    office.sync()
    until(lambda: nodes[0].digest(rig.space) == office.status()["digest"], "the node has all")
    office.wipe()
    nodes[0].stop()
    shutil.copytree(nodes[0].data, found)
    shutil.rmtree(rig.cluster)
    copy.rename(rig.cluster)
    _rebuild_and_restore(rig)
    tablet, said = rig.device("tablet"), rig.folder / "restore.log"

    def save() -> list[str]:
        return [tablet.save("reading", {"n": number})["id"] for number in range(20)]

    readings = save() if rig.is_control else []
    line = [str(word) for word in (rig.program, "cluster", "restore", rig.cluster, found)]
    with said.open("wb") as log, subprocess.Popen(line, stdin=subprocess.PIPE, stderr=log) as restore:
        until(lambda: restore.poll() is not None or "Go on?" in said.read_text(), "the restore asks or ends")
        readings = readings or save()
        restore.communicate(b"y\n", 120)
    rig.instep("cluster", "status", rig.cluster)
    rig.attempt("cluster", "open", rig.cluster)
    tablet.wake()
    tablet.sync()
    left = sum(map(tablet.has, readings))
    return left < 20, f"{left} of 20 saved readings are left, and the restore exits with {restore.returncode}"
