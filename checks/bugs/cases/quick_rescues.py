"""A deletion is undone by a rollback, and a source of a later restore has gone on without it."""

import shutil
import time
from pathlib import Path

from cases.backups import _back_up, _folder, _open, _rebuild
from cases.seals import _due_reading, _expire
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, until


def _copy_of_a_folder(rig: Rig) -> Path:
    time.sleep(2)
    rig.nodes[0].stop()
    shutil.copytree(rig.nodes[0].data, rig.folder / "found")
    rig.nodes[0].start()
    rig.ready()
    return rig.folder / "found"


def _rescued_space(rig: Rig, is_from_a_folder: bool) -> Seen:
    disks = _start_on_images(rig)
    _snapshot(disks)
    if not rig.is_control:
        rig.instep("space", "delete", "yard", "--yes", *rig.admin)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    for number in range(20):
        tablet.save("order", {"n": number})
    tablet.wipe()
    _back_up(rig)
    source = _copy_of_a_folder(rig) if is_from_a_folder else _folder(rig)
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, source, "--yes")
    is_gone = "deleted" in rig.attempt("space", "members", "yard", *rig.admin).error
    return is_gone, f"the space with 20 later orders is deleted: {is_gone}; {restored}"


@case(30)
def restore_deletes_a_space_that_was_rescued_and_backed_up_at_once(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    return _rescued_space(rig, is_from_a_folder=False)


@case(30)
def restore_from_a_folder_deletes_a_space_that_was_rescued(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    return _rescued_space(rig, is_from_a_folder=True)


@case(40)
def old_folder_deletes_an_object_that_was_rescued_edited_and_backed_up(rig: Rig) -> Seen:
    """The folder has the cutoff, but not in the control."""
    disks, first = _start_on_images(rig), rig.device("first")
    reading = _due_reading(rig, first, 8)
    first.wipe()
    _snapshot(disks)
    if not rig.is_control:
        until(lambda: "expired 1" in _expire(rig).out, "the reading expires", 30, 1)
    found = _copy_of_a_folder(rig)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    need(tablet.edit(reading, {"n": 1}, "wait=saved")["saved"], "the edit is saved")
    tablet.wipe()
    _back_up(rig)
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, _folder(rig), found, "--yes")
    if restored.code != 0:
        return False, restored.error
    _open(rig)
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the restore exits with 0, and the edited reading is gone: {is_gone}"
