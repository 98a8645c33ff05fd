"""A restore takes a file out of the journal by a number that has gone to another entry since."""

import subprocess

from cases.backups import _back_up, _folder, _open, _rebuild, _restore
from cases.stale_entries import _expire, _retain
from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(30)
def a_restore_takes_an_erasure_out_of_the_journal(rig: Rig) -> Seen:
    """Rolled-back disks have lost a cutoff. While a restore asks, repair runs and a customer is erased. Then the
    cluster is lost. In the control no repair runs."""
    disks, tablet = _start_on_images(rig), rig.device("tablet")
    customer = tablet.save("customer", {"name": "Ada"})["id"]
    tablet.save("order", {"n": 0})
    _retain(rig, "2s", *rig.admin)
    rig.instep("cluster", "repair", rig.cluster)
    _snapshot(disks)
    _expire(rig, tablet)
    tablet.wipe()
    _roll_back(rig, disks)
    _back_up(rig)
    said = rig.folder / "restore.log"
    line = [str(word) for word in (rig.program, "cluster", "restore", rig.cluster, _folder(rig))]
    with said.open("wb") as log, subprocess.Popen(line, stdin=subprocess.PIPE, stderr=log) as restore:
        until(lambda: "Go on?" in said.read_text(), "the restore asks")
        if not rig.is_control:
            rig.instep("cluster", "repair", rig.cluster)
        rig.instep("space", "erase", "yard", customer, "--yes", *rig.admin)
        restore.communicate(b"y\n", 120)
    _open(rig)
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    is_back = rig.device("office").has(customer)
    return is_back, f"the erased customer is back: {is_back}"
