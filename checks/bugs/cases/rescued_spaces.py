"""A rollback undoes a deletion or an expiry, and a restore or an opening repeats it over work that was saved since."""

import shutil
import time
from pathlib import Path

from cases.backups import _back_up, _folder, _open, _rebuild, _restore
from cases.seals import _due_reading, _expire
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Ran, Rig
from waits import need, until


def _copy_of_a_folder(rig: Rig) -> Path:
    time.sleep(2)
    rig.nodes[0].stop()
    shutil.copytree(rig.nodes[0].data, rig.folder / "found")
    rig.nodes[0].start()
    rig.ready()
    return rig.folder / "found"


def _rescue_the_space(rig: Rig, is_deleted: bool, backs_up_first: bool = False) -> None:
    """Afterwards it gets 20 orders, which no tablet keeps."""
    disks = _start_on_images(rig)
    if backs_up_first:
        _back_up(rig)
    _snapshot(disks)
    if is_deleted:
        rig.instep("space", "delete", "yard", "--yes", *rig.admin)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    for number in range(20):
        tablet.save("order", {"n": number})
    tablet.wipe()


def _rescue_a_reading(rig: Rig, copies_a_folder: bool) -> str:
    """Afterwards it gets an edit, which no tablet keeps. In the control it has not expired."""
    disks, first = _start_on_images(rig), rig.device("first")
    reading = _due_reading(rig, first, 8)
    first.wipe()
    _snapshot(disks)
    if not rig.is_control:
        until(lambda: "expired 1" in _expire(rig).out, "the reading expires", 30, 1)
    if copies_a_folder:
        _copy_of_a_folder(rig)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    need(tablet.edit(reading, {"n": 1}, "wait=saved")["saved"], "the edit is saved")
    tablet.wipe()
    return reading


def _let_the_nodes_agree(rig: Rig) -> None:
    until(lambda: len({it.digest(rig.space) for it in rig.nodes}) == 1, "the nodes agree")


def _lose_two_disks(rig: Rig) -> None:
    _let_the_nodes_agree(rig)
    for node in rig.nodes[1:]:
        node.wipe()
    for node in rig.nodes[1:]:
        node.start()
    rig.ready()


def _is_deleted_by(rig: Rig, command: Ran) -> Seen:
    is_gone = "deleted" in rig.attempt("space", "members", "yard", *rig.admin).error
    return is_gone, f"the space with 20 later orders is deleted: {is_gone}; {command}"


def _is_deleted_by_opening(rig: Rig) -> Seen:
    rig.instep("cluster", "status", rig.cluster)
    return _is_deleted_by(rig, rig.attempt("cluster", "open", rig.cluster))


def _is_deleted_by_a_restore(rig: Rig, is_from_a_folder: bool) -> Seen:
    _rescue_the_space(rig, is_deleted=not rig.is_control)
    _back_up(rig)
    source = _copy_of_a_folder(rig) if is_from_a_folder else _folder(rig)
    _rebuild(rig)
    return _is_deleted_by(rig, rig.attempt("cluster", "restore", rig.cluster, source, "--yes"))


@case(30)
def restore_deletes_a_space_that_was_rescued_and_backed_up_at_once(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    return _is_deleted_by_a_restore(rig, is_from_a_folder=False)


@case(30)
def restore_from_a_folder_deletes_a_space_that_was_rescued(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    return _is_deleted_by_a_restore(rig, is_from_a_folder=True)


@case(30)
def restore_deletes_a_rescued_space_whose_later_work_only_an_owner_has(rig: Rig) -> Seen:
    """The other two lose their disks. In the control it was never deleted."""
    _rescue_the_space(rig, is_deleted=not rig.is_control, backs_up_first=True)
    _lose_two_disks(rig)
    return _is_deleted_by(rig, _restore(rig))


@case(30)
def open_deletes_a_rescued_space_after_two_disks_are_lost(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    _rescue_the_space(rig, is_deleted=not rig.is_control)
    _lose_two_disks(rig)
    return _is_deleted_by_opening(rig)


@case(30)
def open_deletes_a_rescued_space_after_later_folders_are_put_back(rig: Rig) -> Seen:
    """In the control it was never deleted."""
    _rescue_the_space(rig, is_deleted=not rig.is_control)
    _let_the_nodes_agree(rig)
    rig.back_up()
    rig.restore(rig.nodes)
    return _is_deleted_by_opening(rig)


@case(30)
def open_deletes_a_rescued_space_whose_journal_came_after_the_restore(rig: Rig) -> Seen:
    """It is copied in only when `cluster open` asks for it. In the control it is there, and the restore is refused."""
    _rescue_the_space(rig, is_deleted=True)
    _let_the_nodes_agree(rig)
    found, journal, elsewhere = _copy_of_a_folder(rig), rig.cluster / "journal", rig.folder / "journal"
    if not rig.is_control:
        journal.rename(elsewhere)
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, found, "--yes")
    need(rig.is_control or restored.code == 0, "the restore succeeds")
    if not rig.is_control:
        shutil.rmtree(journal, ignore_errors=True)
        elsewhere.rename(journal)
    return _is_deleted_by_opening(rig)


@case(40)
def old_folder_deletes_an_object_that_was_rescued_edited_and_backed_up(rig: Rig) -> Seen:
    """The folder has the cutoff, but not in the control."""
    reading = _rescue_a_reading(rig, copies_a_folder=True)
    _back_up(rig)
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, _folder(rig), rig.folder / "found", "--yes")
    if restored.code != 0:
        return False, restored.error
    _open(rig)
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the restore exits with 0, and the edited reading is gone: {is_gone}"


@case(40)
def open_repeats_a_lost_cutoff_over_a_later_edit(rig: Rig) -> Seen:
    """Two owners lose their disks, and no `cluster repair` runs in between. In the control nothing has expired."""
    reading = _rescue_a_reading(rig, copies_a_folder=False)
    _lose_two_disks(rig)
    rig.open()
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the edited reading is gone: {is_gone}"
