"""A rescued space is restored from a folder, and the journal is copied in only when `cluster open` asks for it."""

import shutil

from cases.backups import _rebuild
from cases.quick_rescues import _copy_of_a_folder
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, until


def _rescue(rig: Rig) -> None:
    disks = _start_on_images(rig)
    _snapshot(disks)
    rig.instep("space", "delete", "yard", "--yes", *rig.admin)
    _roll_back(rig, disks)
    tablet = rig.device("tablet")
    for number in range(20):
        tablet.save("order", {"n": number})
    tablet.wipe()
    until(lambda: len({it.digest(rig.space) for it in rig.nodes}) == 1, "all nodes have the orders")


def _opens(rig: Rig) -> Seen:
    rig.instep("cluster", "status", rig.cluster)
    opened = rig.attempt("cluster", "open", rig.cluster)
    is_gone = "deleted" in rig.attempt("space", "members", "yard", *rig.admin).error
    return is_gone, f"20 later orders are deleted: {is_gone}; {opened}"


@case(30)
def open_deletes_a_rescued_space_whose_journal_came_after_the_restore(rig: Rig) -> Seen:
    """In the control the journal is there from the start, and the restore is refused."""
    _rescue(rig)
    found, journal, elsewhere = _copy_of_a_folder(rig), rig.cluster / "journal", rig.folder / "journal"
    if not rig.is_control:
        journal.rename(elsewhere)
    _rebuild(rig)
    restored = rig.attempt("cluster", "restore", rig.cluster, found, "--yes")
    need(rig.is_control or restored.code == 0, "the restore succeeds")
    if not rig.is_control:
        shutil.copytree(elsewhere, journal, dirs_exist_ok=True)
    return _opens(rig)
