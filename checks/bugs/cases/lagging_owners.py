"""All disks are rolled back to a time after which one owner had been down."""

from cases.suspected import _roll_back, _snapshot, _start_on_images
from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(40)
def repair_misses_a_rollback_of_all_disks_if_an_owner_had_been_down(rig: Rig) -> Seen:
    """In the control that owner stays up."""
    disks, tablet = _start_on_images(rig), rig.device("tablet")
    rig.instep("cluster", "repair", rig.cluster)
    _snapshot(disks)
    if not rig.is_control:
        rig.nodes[2].kill()
    orders = [tablet.save("order", {"n": number}) for number in range(20)]
    tablet.wipe()
    until(lambda: len({it.digest(rig.space) for it in rig.running()}) == 1, "the running nodes have the orders")
    need(rig.attempt("cluster", "repair", rig.cluster).code == 0, "a repair sees them")
    _roll_back(rig, disks)
    repaired, office = rig.attempt("cluster", "repair", rig.cluster), rig.device("office")
    lacking = sum(not office.has(it["id"]) for it in orders)
    return repaired.code == 0, f"{lacking} of 20 saved orders are gone; {repaired}"
