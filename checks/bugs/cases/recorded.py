"""Bugs that a checker found in the records of clusters under load."""

import time

from catalogue import Seen, case
from processes import Device, Json
from rig import Rig
from waits import aside, need, until, waited


def _put(device: Device, row: Json, query: str = "") -> Json:
    written: Json = device.ok("PUT", f"{device.base}/named/signoff/order-17?{query}", row)
    return written


def _restore_beside_a_rival_put(rig: Rig, absence: float) -> Seen:
    """Those who hold the saved sign-off stay away until the rival is saved, or for so many seconds."""
    rig.start()
    ada, ben, office = rig.device("ada"), rig.device("ben"), rig.device("office", role="reader")
    rig.instep("space", "grant", rig.space, ada.id, ben.id, "--role", "writer", "--create-only", "signoff", *rig.admin)
    ada.sync()
    ben.sync()
    backup = rig.folder / "backup"
    rig.instep("cluster", "backup", rig.cluster, backup)

    rig.offline(ben)
    until(lambda: not ben.status()["connected"], "ben is offline")
    first = _put(ada, {"by": "ada", "passed": False}, "wait=saved")
    office.sync()
    need(first["saved"] and office.get(first["id"])["value"]["by"] == "ada", "the office holds the saved sign-off")
    if not rig.is_control:
        need(not _put(ben, {"by": "ben", "passed": True})["saved"], "ben puts the same name later, offline")

    for node in rig.nodes:
        node.wipe()
    for node in rig.nodes:
        node.start("--recover")
    rig.ready()
    rig.instep("cluster", "restore", rig.cluster, backup, "--yes")
    rig.online(ben)
    for device in (ada, office):
        rig.offline(device)
    rig.open()
    ben.wake()
    waited(ben.is_saved, absence, 0.02)
    for device in (ada, office):
        rig.online(device)
        device.wake()

    def is_back() -> bool:
        for device in (ada, ben, office):
            device.sync()
        status, history = office.call("GET", f"{office.base}/objects/{first['id']}/changes")
        return status == 200 and any(it["id"] == first["change"] and it["saved"] for it in history["changes"])

    time.sleep(3)
    waited(is_back, 10, 1)
    is_lost = not is_back()
    values = [device.get(first["id"]).get("value") for device in (ada, office)]
    refused = [device.status()["refused"] for device in (ada, office, ben)]
    return is_lost, f"ada and the office show {values}; ada, the office and ben list {refused} changes as refused"


@case(25)
def a_saved_sign_off_gives_way_to_a_later_put_after_a_restore(rig: Rig) -> Seen:
    """Its author and the office hold the sign-off, and connect a moment after the rival.

    If all three are online when the cluster is opened, the rival still wins most of the time."""
    return _restore_beside_a_rival_put(rig, 2)


@case(160)
def a_saved_sign_off_whose_holders_return_late_loses_its_name_after_a_restore(rig: Rig) -> Seen:
    return _restore_beside_a_rival_put(rig, 150)


@case(25)
def a_cursor_expires_with_a_period_after_a_change_of_selection(rig: Rig) -> Seen:
    """One object expires. Nothing crashes, and nothing is restored, damaged or left."""
    rig.start()
    rig.instep("space", "retain", rig.space, "--type", "reading", "--keep", "6s", "--yes", *rig.admin)
    sensor, office = rig.device("sensor"), rig.device("office", ["order"])
    reading = sensor.save("reading", {"celsius": 4})
    office.sync()

    def widen() -> None:
        office.select(["order", "reading"])
        office.sync()
        need(office.has(reading["id"]), "the office holds the reading")

    if rig.is_control:
        widen()
    feeds = [f"{office.base}/changed?", "/v1/changed?"]
    cursors = [office.ok("GET", feed)["next"] for feed in feeds]
    widen()

    def has_expired() -> bool:
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        office.sync()
        return office.get(reading["id"]).get("error") == "not_found"

    until(has_expired, "the reading expires", 60, 0.5)
    answers = [office.call("GET", f"{feed}after={cursor}") for feed, cursor in zip(feeds, cursors, strict=True)]
    seen = [reply.get("error") or f"{len(reply['objects'])} objects" for _, reply in answers]
    return any(status != 200 for status, _ in answers), f"the feeds of the space and of all spaces give {seen}"


@case(15)
def a_query_shows_a_refused_write_as_saved(rig: Rig) -> Seen:
    """The refusal comes while the query brings another table up to date."""
    rig.start()
    ada, ben = rig.device("ada"), rig.device("ben")
    rights = ["--role", "writer", "--types", "work_order", "--create-only", "signoff"]
    rig.instep("space", "grant", rig.space, ada.id, ben.id, *rights, *rig.admin)
    for part in range(18):
        # The last sixth comes after the table. With over a fifth, a query would leave it to be made afresh later.
        if part == 15:
            ada.sync()
            ben.sync()
            ben.ok("PUT", f"{ben.base}/tables/work_order", {"search": ["title"]})
        ada.batch([{"type": "work_order", "patch": {"title": f"Inspect axle {part} {n}"}} for n in range(10_000)])
    ada.sync()
    ben.sync()

    ben.ok("PUT", "/v1/pace", {"pace": "paused"})
    until(lambda: not ben.status()["connected"], "ben is offline")
    need(_put(ada, {"by": "ada"}, "wait=saved")["saved"], "ada's sign-off is saved")
    _put(ben, {"by": "ben"})
    # Making a table brings no other up to date, and gives this one its row with `unsaved` = 1.
    ben.ok("PUT", f"{ben.base}/tables/signoff", {})

    def be_refused() -> None:
        ben.ok("PUT", "/v1/pace", {"pace": "live"})
        until(lambda: ben.status()["refused"], "ben's sign-off is refused", pause=0.005)

    if rig.is_control:
        be_refused()

    def stored_bytes() -> int:
        return sum(it.stat().st_size for it in (ben.data / "derived").rglob("rows.*"))

    before = stored_bytes()
    query = aside(ben.ok, "POST", f"{ben.base}/query", {"sql": "SELECT value->>'by', unsaved FROM signoff"})
    until(lambda: stored_bytes() > before + (1 << 20), "the query stores rows", 60, 0.005)
    be_refused()
    need(not query.done(), "the query still runs after the refusal")
    rows = query.result()["rows"]
    return ["ben", 0] in rows, f"ben's sign-off is refused, and his query gives (by, unsaved) = {rows}"


@case(15)
def a_write_that_was_confirmed_as_saved_is_refused_later(rig: Rig) -> Seen:
    """A thrifty tablet keeps a saved on-demand write in its outbox for 30 s. No link is cut, and no verdict is lost."""
    rig.start()
    tablet = rig.device("tablet")
    tablet.ok("PUT", tablet.base, {"types": ["order"], "on_demand": ["note"]})
    tablet.sync()
    tablet.ok("PUT", "/v1/pace", {"pace": "thrifty"})
    time.sleep(1.5)
    kept, erased = tablet.batch([{"type": "note", "patch": {"n": n}} for n in range(2)])
    asking = f"{tablet.base}/objects/{kept['id']}/changes/{kept['change']}/saved"
    need(tablet.ok("GET", asking)["saved"], "the app is told that its batch is saved")
    rig.revoke(rig.space, tablet)
    if not rig.is_control:
        rig.instep("space", "erase", rig.space, erased["id"], "--yes", *rig.admin)

    def has_refusals() -> bool:
        need(tablet.call("POST", f"{tablet.base}/sync?timeout_ms=5000")[0] == 403, "the tablet is turned away")
        return bool(tablet.status()["refused"])

    tablet.restart()
    waited(has_refusals, 5, 0.5)
    refused, (status, _) = tablet.status()["refused"], tablet.call("GET", asking)
    return refused > 0, f"{refused} confirmed changes are listed as refused, and `saved` now answers {status}"
