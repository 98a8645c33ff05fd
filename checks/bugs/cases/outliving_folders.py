"""A node's folder has gone on without a cutoff that the journal has."""

import shutil

from cases.backups import _back_up, _folder, _lacking, _open, _rebuild
from cases.seals import _due_reading, _expire
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, say, until


@case(40)
def restoring_a_folder_repeats_a_lost_cutoff_over_all_that_was_saved_since(rig: Rig) -> Seen:
    """Disks are rolled back past a rule and its expiry, readings are saved, and the cluster is lost before any repair.

    In the control, the source is a backup of the same moment."""
    disks, first = _start_on_images(rig), rig.device("first")
    _snapshot(disks)
    _due_reading(rig, first, 12)
    need("expired 1" in _expire(rig).out, "the reading expires")
    first.wipe()
    _roll_back(rig, disks)
    tablet, node = rig.device("tablet"), rig.nodes[0]
    readings = [tablet.save("reading", {"n": number}) for number in range(20)]
    tablet.sync()
    until(lambda: node.digest(rig.space) == tablet.status()["digest"], "the node has all")
    tablet.wipe()
    _back_up(rig)
    node.stop()
    found = shutil.copytree(node.data, rig.folder / "found")
    _rebuild(rig)
    rig.instep("cluster", "restore", rig.cluster, _folder(rig) if rig.is_control else found, "--yes")
    _open(rig)
    lacking = _lacking(rig, readings)
    return lacking > 0, f"{lacking} of 20 readings are gone, which are younger than `keep`"


@case(40)
def backup_with_a_lost_cutoff_and_all_that_was_saved_since_restores_none_of_it(rig: Rig) -> Seen:
    """Disks are rolled back past a rule and its expiry, which the backup has. It goes on running, and failing.

    In the control, it runs only afterwards."""
    disks, first = _start_on_images(rig), rig.device("first")
    _snapshot(disks)
    _due_reading(rig, first, 4)
    need("expired 1" in _expire(rig).out, "the reading expires")
    if not rig.is_control:
        _back_up(rig)
    first.wipe()
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    readings = [tablet.save("reading", {"n": number}) for number in range(20)]
    tablet.wipe()
    say(rig.attempt("cluster", "backup", rig.cluster, _folder(rig)))
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, _folder(rig), "--yes")
    _open(rig)
    lacking = _lacking(rig, readings)
    return lacking > 0, f"{lacking} of 20 readings are gone, after {restored}"
