"""A batch of puts fails on a full disk."""

from catalogue import Seen, case
from disks import Ext4
from processes import Json, noise
from rig import Rig
from waits import need


def _rows(due: str, count: int) -> list[Json]:
    return [{"type": "job", "name": f"A-{number}", "patch": {"due": due}} for number in range(count)]


@case(15)
def a_batch_that_has_failed_makes_conflicts_later(rig: Rig) -> Seen:
    """Its first rows are as the laptop holds them, and the rest are new. In the control it is never sent."""
    rig.start()
    disk = rig.disk(Ext4, 200)
    office, laptop = rig.device("office"), rig.device("laptop", disk=disk)
    jobs = [it["id"] for it in office.batch(_rows("Monday", 10))]
    for device in (office, laptop):
        device.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "paused"})
    office.batch(_rows("Tuesday", 10))
    office.sync()
    disk.fill()
    if not rig.is_control:
        new = [{"type": "job", "name": f"B-{it}", "patch": {"notes": noise(6000)}} for it in range(2000)]
        status, _ = laptop.call("POST", f"{laptop.base}/batch", {"writes": [*_rows("Monday", 10), *new]})
        need(status == 507, "the batch fails with storage_full")
    disk.unfill()
    laptop.ok("PUT", "/v1/pace", {"pace": "live"})
    for device in (laptop, office):
        device.sync()
    count = sum(bool(office.get(job)["conflicts"]) for job in jobs)
    return count > 0, f"the laptop has made no put that succeeded, and {count} of 10 jobs have a conflict"
