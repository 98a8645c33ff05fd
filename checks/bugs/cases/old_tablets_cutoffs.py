"""A tablet of 0.9.0 that holds a cutoff which a restore has lost."""

from cases.seals import _expire
from cases.stranded_edits import _back_up_and_expire, _come_back, _restore_with_the_old_folder
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import NEVER, need, until, waited


@case(90)
def old_tablet_is_in_step_with_a_wrong_digest_after_a_restore_has_lost_its_cutoff(rig: Rig) -> Seen:
    """In the control nothing has expired."""
    rig.start()
    new, rig.program = rig.program, rig.program.with_name("instep-0.9.0")
    tablet = rig.device("tablet")
    rig.program = new
    _back_up_and_expire(rig, tablet)
    tablet.sync()
    tablet.stop()
    _restore_with_the_old_folder(rig, restarts=False)
    _come_back(rig, tablet)
    office = rig.device("office")
    office.save("order", {})

    def look() -> list[tuple[str, bool, int]]:
        return [(it.status()["digest"][:8], it.status()["in_step"], it.held("reading")) for it in (tablet, office)]

    took, seen = waited(lambda: len(set(look())) == 1, 60), look()
    return took == NEVER, f"digest, in step and readings, of the tablet and the office: {seen}"


def _return_with_the_cutoff(rig: Rig) -> tuple[Device, Device, Device]:
    """Gives the old tablet, an office, and a crew that was enrolled behind the cutoff.

    The expired reading is edited after the restore, so the cutoff is refused. In the control it is not.
    """
    is_control, rig.is_control = rig.is_control, False
    rig.start()
    new, rig.program = rig.program, rig.program.with_name("instep-0.9.0")
    tablet = rig.device("tablet")
    rig.program = new
    _back_up_and_expire(rig, tablet)
    crew = rig.device("crew")
    tablet.sync()
    tablet.stop()
    crew.stop()
    _restore_with_the_old_folder(rig, edits=not is_control)
    office = rig.device("office")
    _come_back(rig, tablet)
    tablet.save("order", {})
    return tablet, office, crew


@case(70)
def old_tablet_is_in_step_with_a_wrong_digest_once_its_lost_cutoff_is_refused(rig: Rig) -> Seen:
    tablet, office, crew = _return_with_the_cutoff(rig)

    def look() -> list[tuple[str, bool, int]]:
        return [(it.status()["digest"][:8], it.status()["in_step"], it.held("reading")) for it in (tablet, office)]

    waited(lambda: len(set(look())) == 1, 10)
    seen = look()
    need(crew.id in rig.instep("space", "members", "yard", *rig.admin), "the grant behind the cutoff is back")
    until(lambda: _expire(rig) and len(set(look())) == 1, "the next expiry brings it in step", 40, 1)
    return seen[0][1] and seen[0] != seen[1], f"digest, in step and readings, of the tablet and the office: {seen}"


@case(70)
def old_tablet_stays_out_of_step_once_its_lost_cutoff_is_refused(rig: Rig) -> Seen:
    """Nothing expires again. The tablet is upgraded in the end, which has to bring it in step."""
    tablet, office, _ = _return_with_the_cutoff(rig)

    def agrees() -> bool:
        return tablet.syncs(3) and office.syncs(3) and tablet.status()["digest"] == office.status()["digest"]

    took, status = waited(agrees, 15), tablet.status()
    tablet.program = rig.program
    tablet.restart()
    until(agrees, "the upgraded tablet agrees", 60)
    return took == NEVER, f"before its upgrade, in step: {status['in_step']}; problem: {status['problem']}"
