"""A backup whose disk is full of small changes."""

from cases.backups import _back_up, _folder
from catalogue import Seen, case
from disks import Ext4
from rig import Rig
from waits import need


@case(60)
def a_backup_that_is_full_of_small_changes_never_takes_the_deletion_that_frees_it(rig: Rig) -> Seen:
    """Either space fits, but not both, so the first is deleted. In the control a run sees that in time."""
    rig.start()
    _folder(rig).symlink_to(rig.disk(Ext4, 32).path)
    depot = rig.new_space("depot")
    tablet = rig.device("tablet", spaces=[rig.space, depot])
    tablet.fill("order", 1500, 10_000)
    tablet.flush()
    _back_up(rig)
    run = ["cluster", "backup", rig.cluster, _folder(rig), "--undo-days", 0]
    if rig.is_control:
        rig.instep("space", "delete", "yard", "--yes", *rig.admin)
        _back_up(rig)
    tablet.at(depot).fill("order", 1500, 10_000)
    tablet.at(depot).flush()
    need(rig.is_control or rig.attempt(*run).code == 1, "the disk is full")
    rig.instep("space", "delete", "yard", "--yes", *rig.admin)
    runs = [rig.attempt(*run) for _ in range(3)]
    return runs[-1].code != 0, f"three runs exit {[it.code for it in runs]}: {runs[-1].error[-100:]}"
