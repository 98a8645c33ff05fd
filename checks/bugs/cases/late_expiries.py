"""The feed of all spaces, while a device is still going through the objects that have expired."""

from catalogue import Seen, case
from rig import Rig
from waits import Repeating, until


@case(40)
def the_feed_of_all_spaces_lacks_an_object_that_has_expired(rig: Rig) -> Seen:
    """A ticket expires behind many skipped readings. The control reads the feed of the space."""
    rig.start()
    sensor, office = rig.device("sensor"), rig.device("office", ["ticket"])
    sensor.fill("reading", 100_000, 1)
    ticket = sensor.save("ticket", {"seat": 4})["id"]
    sensor.sync()
    office.sync()
    feed = f"{office.base}/changed" if rig.is_control else "/v1/changed"
    cursor = office.ok("GET", feed)["next"]
    # Offline, it gets both cutoffs together.
    office.kill()
    for kind in ("reading", "ticket"):
        rule = ["--type", kind, "--keep", "1s", "--even-if-edited", "--yes"]
        rig.instep("space", "retain", rig.space, *rule, *rig.admin)
    with Repeating(0.5, lambda: rig.attempt("cluster", "expire", rig.cluster, "--yes")):
        until(lambda: sensor.held("reading") + sensor.held("ticket") == 0, "all objects expire")
    office.start()
    until(lambda: office.get(ticket).get("error") == "not_found", "the office drops the ticket", pause=0)
    listed = office.ok("GET", f"{feed}?after={cursor}")["objects"]
    return not any(it["id"] == ticket and it["gone"] for it in listed), f"the feed lists {len(listed)} objects"
