"""A backup has seen a cutoff get lost. A tablet then brings that back, and the cluster is backed up to a new folder."""

from cases.backups import _back_up, _folder, _lacking, _open, _rebuild
from cases.seals import _due_reading, _expire
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(40)
def earlier_backup_keeps_out_grants_and_work_that_a_later_one_has(rig: Rig) -> Seen:
    """In the control only the later one is given."""
    disks, first = _start_on_images(rig), rig.device("first")
    _due_reading(rig, first, 4)
    _snapshot(disks)
    need("expired 1" in _expire(rig).out, "the reading expires")
    first.sync()
    first.stop()
    _back_up(rig)
    _roll_back(rig, disks)
    need("new folder" in rig.attempt("cluster", "backup", rig.cluster, _folder(rig)).error, "the next run fails")
    first.start()
    first.sync()
    crew = rig.device("crew")
    orders = [crew.save("order", {"n": number}) for number in range(20)]
    for device in (first, crew):
        device.wipe()
    later = rig.folder / "later"
    rig.instep("cluster", "backup", rig.cluster, later)
    _rebuild(rig)
    sources = [later] if rig.is_control else [_folder(rig), later]
    restored = rig.attempt("cluster", "restore", rig.cluster, *sources, "--yes")
    _open(rig)
    lacking = _lacking(rig, orders)
    return lacking > 0, f"{lacking} of 20 orders are gone; the restore exits with {restored.code}"
