"""A power cut just after the first query that follows a catch-up, while more changes are arriving."""

from catalogue import Seen, case
from disks import Ext4
from processes import Device, Json
from rig import Rig
from waits import Repeating, until

TRIES = 5


def _query(tablet: Device, sql: str) -> Json:
    result: Json = tablet.ok("POST", f"{tablet.base}/query", {"sql": sql})
    return result


def _rows_without_objects(rig: Rig, office: Device, name: str) -> Seen:
    disk = rig.disk(Ext4, 128)
    tablet = rig.device(name, [], disk=disk)
    tablet.ok("PUT", f"{tablet.base}/tables/work_order", {})
    tablet.select(["work_order"])
    tablet.sync()
    before = tablet.held("work_order")
    with Repeating(0.02, lambda: office.batch([{"type": "work_order", "patch": {"new": True}}] * 10)):
        until(lambda: tablet.held("work_order") > before + 100, "new orders arrive")
        _query(tablet, "SELECT count(*) FROM work_order")
        tablet.kill()
    if not rig.is_control:
        disk.cut_power()
    rig.offline(tablet)
    tablet.start()
    result = _query(tablet, "SELECT id FROM work_order WHERE value->>'new'")
    errors = [error for (it,) in result["rows"] if (error := tablet.get(it).get("error"))]
    tablet.kill()
    return bool(errors), f"{len(errors)} rows are of objects that give {set(errors)}; complete: {result['complete']}"


@case(40)
def a_table_keeps_rows_that_a_power_cut_has_taken_back(rig: Rig) -> Seen:
    """The table's commit is large enough to be fsynced. In the control the tablet is killed with the power on."""
    rig.start()
    office = rig.device("office")
    for _ in range(8):
        office.batch([{"type": "work_order", "patch": {"done": False}}] * 2500)
    office.sync()
    # The device fsyncs once a second, which may fall between the query and the cut.
    for attempt in range(TRIES):
        shown, seen = _rows_without_objects(rig, office, f"tablet{attempt}")
        if shown:
            break
    return shown, f"at try {attempt + 1}, {seen}"
