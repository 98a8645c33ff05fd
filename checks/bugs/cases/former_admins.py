"""Grants by a space's own admin that follow a cutoff which a restore has lost."""

from cases.stranded_edits import _back_up_and_expire, _come_back, _restore_with_the_old_folder
from catalogue import Seen, case
from rig import Rig
from waits import say, until, waited


def _orders_back(rig: Rig, is_demoted_after_the_restore: bool) -> int:
    rig.start()
    office, foreman = rig.device("office"), rig.enrol("foreman", role="admin")
    _back_up_and_expire(rig, office)
    crew = rig.device("crew", role=None)
    as_foreman = ["--cluster", rig.map, "--admin", foreman.data / "device.key"]
    rig.instep("space", "grant", "yard", crew.id, "--role", "writer", *as_foreman)
    until(lambda: crew.syncs(3), "the crew joins")
    orders = [crew.save("order", {"n": number})["id"] for number in range(5)]
    rig.revoke(rig.space, foreman)
    for device in (office, crew):
        device.sync()
        device.stop()
    _restore_with_the_old_folder(rig, edits=True)
    if is_demoted_after_the_restore:
        rig.revoke(rig.space, foreman)
    for device in (office, crew):
        _come_back(rig, device)
    newcomer = rig.device("newcomer")
    waited(lambda: all(map(newcomer.has, orders)), 10)
    say(rig.instep("space", "members", "yard", *rig.admin))
    return sum(map(newcomer.has, orders))


@case(60)
def work_under_the_grant_of_a_former_admin_does_not_come_back(rig: Rig) -> Seen:
    """A foreman enrols a crew, and is later revoked. In the control nothing has expired."""
    back = _orders_back(rig, is_demoted_after_the_restore=False)
    return back < 5, f"{back} of 5 saved orders are back"


@case(60)
def work_does_not_come_back_once_that_admin_is_revoked_again(rig: Rig) -> Seen:
    """The same, and the operator repeats the revocation before the tablets return."""
    back = _orders_back(rig, is_demoted_after_the_restore=True)
    return back < 5, f"{back} of 5 saved orders are back"
