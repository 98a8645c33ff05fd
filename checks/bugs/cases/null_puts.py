"""A field of a row that is null counts as absent."""

from catalogue import Seen, case
from processes import Json
from rig import Rig


@case(10)
def a_null_in_a_first_put_removes_another_importers_field(rig: Rig) -> Seen:
    """The laptop's rows have no crew and no note, which the control says by leaving those fields out."""
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop")
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    blanks: Json = {} if rig.is_control else {"crew": None, "note": None}
    laptop.batch([{"type": "job", "name": f"A-{it}", "patch": {"no": it} | blanks} for it in range(40)])
    orders = office.batch([{"type": "job", "name": f"A-{it}", "patch": {"no": it, "crew": 7}} for it in range(40)])
    office.batch([{"object": it["id"], "patch": {"note": "worn"}} for it in orders])
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    laptop.sync()
    office.sync()
    found = [office.get(it["id"]) for it in orders]
    removed = sum("crew" not in it["value"] for it in found)
    disputed = sum(conflict["path"] == "/note" for it in found for conflict in it["conflicts"])
    return removed + disputed > 0, f"of 40 orders, {removed} have lost their crew, and {disputed} notes are in conflict"
