"""The cluster loses the saved work of a writer that has been revoked since."""

import json
import os
import time

from cases.backups import _back_up, _open, _rebuild, _restore
from cases.unfinished_runs import _lose_the_nodes_during_a_run
from catalogue import Seen, case
from processes import Device, noise
from rig import Rig
from waits import need, until, waited


def _count_back(rig: Rig, ids: list[str], limit: float) -> int:
    office = rig.device("office")

    def count() -> int:
        office.sync()
        return sum(map(office.has, ids))

    waited(lambda: count() == len(ids), limit)
    return count()


def _save_orders(tablet: Device) -> list[str]:
    orders = [tablet.save("order", {"n": number})["id"] for number in range(4)]
    orders.append(tablet.save("order", {"photo": noise(300_000)})["id"])
    tablet.sync()
    return orders


@case(30)
def a_revoked_authors_saved_work_is_not_restored(rig: Rig) -> Seen:
    """The author and a reader hold the work. In the control the author is not revoked."""
    rig.start()
    ada, reader = rig.device("ada"), rig.device("reader", role="reader")
    _back_up(rig)
    orders = _save_orders(ada)
    reader.sync()
    if not rig.is_control:
        rig.revoke(rig.space, ada)
    for device in (ada, reader):
        device.stop()
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    reader.start()
    reader.syncs(20)
    ada.start()
    back = _count_back(rig, orders, 10)
    reader.sync()
    is_in, refused = not rig.is_control and ada.syncs(5), reader.status()["refused"]
    seen = f"{back} of 5 are back, the reader lists {refused} as refused, and the revoked author syncs: {is_in}"
    return back < 5 or is_in or refused > 0, seen


@case(90)
def the_saved_work_of_a_banned_tablet_that_keeps_running_does_not_return_to_folders_that_are_put_back(rig: Rig) -> Seen:
    """The operator also repeats the revocation by hand. In the control the tablet is not revoked."""
    nodes = rig.start()
    rig.back_up()
    ada = rig.device("ada")
    orders = _save_orders(ada)
    if not rig.is_control:
        rig.instep("cluster", "revoke", rig.cluster, ada.id)
        until(lambda: not ada.syncs(2), "the tablet is denied")
    rig.restore(nodes)
    if not rig.is_control:
        rig.revoke(rig.space, ada)
    rig.open()
    back = _count_back(rig, orders, 60)
    return back < 5, f"{back} of 5 are back"


@case(90)
def a_revoked_tablets_photos_stay_lost_if_the_backup_has_the_revocation_and_not_them(rig: Rig) -> Seen:
    """The cluster is lost while a run fetches the photos. In the control it is lost before that run."""
    rig.start()
    ada = rig.device("ada")
    _back_up(rig)
    photos = [ada.save("order", os.urandom(400_000))["id"] for _ in range(16)]
    ada.sync()
    rig.revoke(rig.space, ada)
    ada.stop()
    if not rig.is_control:
        _lose_the_nodes_during_a_run(rig)
    _rebuild(rig)
    restored = _restore(rig)
    need(restored.code == 0 if rig.is_control else "has left out" in restored.error, "the restore ends as planned")
    _open(rig)
    ada.start()
    back = _count_back(rig, photos, 60)
    return back < len(photos), f"{back} of {len(photos)} are back"


@case(30)
def old_nodes_vouch_for_a_tablet_that_only_the_rebuilt_cluster_has_revoked(rig: Rig) -> Seen:
    """They may have run apart, for a thief. The new cluster is lost too, so that the journal repeats the revocation."""
    rig.start()
    ada = rig.device("ada")
    _back_up(rig)
    orders = _save_orders(ada)
    ada.stop()
    for is_first in (True, False):
        _rebuild(rig)
        need(_restore(rig).code == 0, "the restore succeeds")
        _open(rig)
        if is_first:
            rig.revoke(rig.space, ada)
    ada.start()
    need(not ada.syncs(5), "the tablet is denied")
    time.sleep(3)
    back = _count_back(rig, orders, 0)
    return back > 0, f"{back} of 5 have been taken"


@case(30)
def the_status_does_not_say_who_has_passed_on_a_former_writers_work(rig: Rig) -> Seen:
    """Only another writer holds the work. That runs 0.10.0, and has to ignore the journal's note on the revocation."""
    rig.start()
    new, rig.program = rig.program, rig.program.with_name("instep-0.10.0")
    ben = rig.device("ben")
    rig.program = new
    ada = rig.device("ada")
    _back_up(rig)
    orders = _save_orders(ada)
    ben.sync()
    rig.revoke(rig.space, ada)
    for device in (ada, ben):
        device.stop()
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    ben.start()
    need(_count_back(rig, orders, 20) == 5, "the work is back")
    ben.sync()
    status = json.loads(rig.instep("cluster", "status", rig.cluster, "--json"))
    counts = [space["passed_on"] for space in status.get("spaces_with_passed_on_work", [])]
    is_told = f"5 from {ben.id}" in rig.instep("cluster", "status", rig.cluster)
    return counts != [{ben.id: 5}] or not is_told, f"the status counts {counts}"
