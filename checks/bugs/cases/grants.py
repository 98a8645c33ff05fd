"""Grants that give more than was meant."""

from catalogue import Seen, case
from rig import Rig


@case(5)
def labelling_a_tablet_lifts_its_limits(rig: Rig) -> Seen:
    """A grant is repeated for the sake of its label."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    rig.instep("space", "grant", rig.space, tablet.id, "--role", "writer", "--create-only", "signoff", *rig.admin)
    signoff = office.save("signoff", {"by": "office"})["id"]
    if not rig.is_control:
        rig.attempt(
            "space",
            "grant",
            rig.space,
            "--from",
            "-",
            "--role",
            "writer",
            *rig.admin,
            given=f"{tablet.id} Van 3\n".encode(),
        )
    tablet.sync()
    status, _ = tablet.call("POST", f"{tablet.base}/objects/{signoff}/changes?wait=saved", {"by": "tablet"})
    return status < 300, f"its edit of another's sign-off gives {status}"


@case(5)
def a_routine_reinstatement_lets_a_stolen_tablet_in(rig: Rig) -> Seen:
    """A sign-in script reinstates whichever tablet signs in."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    rig.instep("cluster", "revoke", rig.cluster, tablet.id)
    if not rig.is_control:
        rig.attempt("space", "grant", rig.space, tablet.id, "--role", "writer", "--reinstate", *rig.admin)
    order = office.save("order", {"no": 1})["id"]
    tablet.wake()
    tablet.syncs(5)
    return tablet.has(order), f"it has a new order: {tablet.has(order)}"
