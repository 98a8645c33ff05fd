"""Puts and imports that fail because of content that has no bearing on them."""

import os
import time

from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import Repeating, need, side_by_side, until


@case(10)
def a_connected_offices_put_fails_while_a_crew_adds_photos(rig: Rig) -> Seen:
    """Each photo makes the order pending for a moment. The control's are small."""
    rig.start()
    crew, office = rig.device("crew"), rig.device("office")
    path = f"{office.base}/named/job/A-17"
    order = office.ok("PUT", f"{path}?wait=saved", {"due": 0})["id"]
    crew.sync()
    answers = []
    with Repeating(0.03, lambda: crew.edit(order, os.urandom(1000 if rig.is_control else 100_000))):
        for due in range(1, 301):
            answers.append(office.call("PUT", path, {"due": due})[0])
            time.sleep(0.005)
    return 409 in answers, f"{answers.count(409)} of {len(answers)} puts give not_held"


@case(40)
def a_photo_on_another_order_stops_a_thrifty_devices_import(rig: Rig) -> Seen:
    """The file has only a new name. The control's photo is small, so nothing stays pending."""
    rig.start()
    crew, office = rig.device("crew"), rig.device("office")
    order = office.ok("PUT", f"{office.base}/named/job/A-17?wait=saved", {"due": 0})["id"]
    crew.sync()
    office.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    photo = crew.edit(order, os.urandom(1000 if rig.is_control else 100_000), "wait=saved")["change"]
    until(lambda: office.get(order)["heads"] == [photo], "the office has heard of the photo")
    words = ["--records", "-", "--type", "job", "--name-field", "no", "--device", office.data]
    ran = rig.attempt("import", *words, given=b'{"no": "B-1"}\n')
    return ran.code != 0, f"the import exits with {ran.code}: {ran.error[:100]}"


@case(10)
def a_changed_row_of_a_pending_order_is_lost_unseen(rig: Rig) -> Seen:
    """The newest row changes one field, and changes back another. The control's photo is too small to wait."""
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop")
    path = f"{office.base}/named/job/A-17?wait=saved"
    order = office.ok("PUT", path, {"state": "open", "due": 1})["id"]
    laptop.sync()
    laptop.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    office.edit(order, os.urandom(1000 if rig.is_control else 100_000))
    closing = office.ok("PUT", path, {"state": "closed", "due": 1})["change"]
    until(lambda: laptop.get(order)["heads"] == [closing], "the laptop has heard of the closing")
    row = {"state": "open", "due": 2}
    status, _ = laptop.call("PUT", path, row)
    laptop.sync()
    found = laptop.get(order)
    is_lost = status == 200 and found["value"] != row and not found["conflicts"]
    return is_lost, f"the put of {row} gives {status}; the value is {found['value']}, conflicts: {found['conflicts']}"


@case(20)
def a_put_of_a_pending_object_pins_it_for_good(rig: Rig) -> Seen:
    """A far tablet has the type on demand, and the office puts the same names. In the control no second put is made."""
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet", [], link=Link(rtt=0.6))
    tablet.ok("PUT", tablet.base, {"types": [], "on_demand": ["job"]})
    tablet.sync()

    def put_while_pending(number: int) -> str | None:
        time.sleep(number * 0.07)
        path = f"{office.base}/named/job/A-{number}"
        job: str = tablet.ok("PUT", path, {"due": 1})["id"]
        time.sleep(0.1)
        office.ok("PUT", path, {"crew": 1})
        while (state := tablet.get(job)["state"]) == "present":
            time.sleep(0.005)
        if state == "pending" and not rig.is_control:
            tablet.call("PUT", path, {"due": 2})
        return job if state == "pending" else None

    jobs = [job for job in side_by_side(put_while_pending, range(30), 30) if job]
    need(jobs, "an object is pending while its write keeps it")
    tablet.sync()
    tablet.restart()
    tablet.sync()
    kept = sum(tablet.get(job)["state"] != "skipped" for job in jobs)
    return kept > 0, f"of {len(jobs)} objects that were pending, {kept} are kept once all is saved"
