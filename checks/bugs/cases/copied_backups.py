"""A backup has seen a cutoff get lost, and is restored beside another source that has that cutoff."""

import shutil
from pathlib import Path

from cases.backups import _back_up, _folder, _lacking, _open, _rebuild
from cases.seals import _due_reading, _expire
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from processes import Json
from rig import Rig
from waits import need, until


def _lose_a_cutoff(rig: Rig) -> tuple[Path, list[Json]]:
    """Gives a copy of a node's folder from before the loss, and the readings that the backup has from after it."""
    disks, first, node = _start_on_images(rig), rig.device("first"), rig.nodes[0]
    _snapshot(disks)
    _due_reading(rig, first, 4)
    need("expired 1" in _expire(rig).out, "the reading expires")
    _back_up(rig)
    first.sync()
    until(lambda: node.digest(rig.space) == first.status()["digest"], "the node has the cutoff")
    first.wipe()
    node.stop()
    found = shutil.copytree(node.data, rig.folder / "found")
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    readings = [tablet.save("reading", {"n": number}) for number in range(20)]
    tablet.wipe()
    rig.attempt("cluster", "backup", rig.cluster, _folder(rig))
    return found, readings


@case(40)
def backup_with_a_lost_cutoff_is_refused_behind_its_own_copy(rig: Rig) -> Seen:
    """In the control the copy is named last."""
    _lose_a_cutoff(rig)
    sources = [shutil.copytree(_folder(rig), rig.folder / "copy"), _folder(rig)]
    rig.device("crew").save("order", {"n": 0})
    rig.attempt("cluster", "backup", rig.cluster, _folder(rig))
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, *sources[:: -1 if rig.is_control else 1], "--yes")
    return "nothing was restored" in restored.error, str(restored)


@case(40)
def later_backup_lets_a_lost_cutoff_delete_an_earlier_ones_objects(rig: Rig) -> Seen:
    """The later one is of a cluster that was restored from a folder with that cutoff. In the control it is left out."""
    found, readings = _lose_a_cutoff(rig)
    _rebuild(rig)
    rig.instep("cluster", "restore", rig.cluster, found, "--yes")
    _open(rig)
    later = rig.folder / "later"
    rig.instep("cluster", "backup", rig.cluster, later)
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, _folder(rig), *[later][rig.is_control :], "--yes")
    if "nothing was restored" in restored.error:
        return False, str(restored)
    _open(rig)
    lacking = _lacking(rig, readings)
    return lacking > 0, f"{lacking} of 20 readings are gone, after {restored}"
