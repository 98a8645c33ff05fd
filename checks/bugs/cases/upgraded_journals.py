"""A cluster's folder from 0.9.0 is copied without its journal."""

import shutil

from cases.backups import _back_up, _rebuild, _restore, _role
from cases.upgrading import switch
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(15)
def an_upgraded_folder_without_its_journal_lets_a_revoked_tablet_in(rig: Rig) -> Seen:
    """0.9.0 has revoked a device. The copy has the files and no subfolder. In the control 0.9.0 has revoked none."""
    new, rig.program = rig.program, rig.program.with_name("instep-0.9.0")
    rig.start()
    earlier, stolen = rig.enrol("earlier"), rig.enrol("stolen")
    if not rig.is_control:
        rig.revoke("yard", earlier)
    switch(rig, new)
    rig.ready()
    rig.instep("cluster", "repair", rig.cluster)
    _back_up(rig, "--full")
    rig.revoke("yard", stolen)
    rig.instep("cluster", "repair", rig.cluster)

    shutil.rmtree(rig.cluster / "journal")
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    rig.instep("cluster", "status", rig.cluster)
    opened = rig.attempt("cluster", "open", rig.cluster)
    return opened.code == 0, f"`open` exits with {opened.code}, and the revoked tablet's role is {_role(rig, stolen)}"
