"""The feed of all spaces, when a space with retention is left and joined again."""

from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(25)
def leaving_a_space_with_retention_ends_the_cursor_of_all_spaces(rig: Rig) -> Seen:
    """The office widens, leaves and joins again, and a reading expires. In the control it does not leave."""
    rig.start()
    rig.instep("space", "retain", rig.space, "--type", "reading", "--keep", "6s", "--yes", *rig.admin)
    sensor, office = rig.device("sensor"), rig.device("office", ["order"])
    reading = sensor.save("reading", {"celsius": 4})
    office.sync()
    cursor = office.ok("GET", "/v1/changed")["next"]
    office.select(["order", "reading"])
    office.sync()
    if not rig.is_control:
        office.ok("DELETE", office.base)
        office.select(["order", "reading"])
        office.sync()
    need(office.has(reading["id"]), "the office holds the reading")

    def has_expired() -> bool:
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        office.sync()
        return office.get(reading["id"]).get("error") == "not_found"

    until(has_expired, "the reading expires", 60, 0.5)
    status, reply = office.call("GET", f"/v1/changed?after={cursor}")
    seen = reply.get("error") or f"{len(reply['left'])} left spaces and {len(reply['objects'])} objects"
    return status != 200, f"the feed gives {seen}"
