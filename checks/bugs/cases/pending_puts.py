"""Puts and imports that fail because of content that has no bearing on them."""

import os
import time

from catalogue import Seen, case
from rig import Rig
from waits import Repeating, until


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
