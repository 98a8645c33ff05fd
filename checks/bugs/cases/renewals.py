"""Retries that sign an object again, in another period."""

from catalogue import Seen, case
from processes import Device, Json
from rig import Rig
from waits import need, shell, until

SECRET = {"customer": "Ada Lovelace"}


def _retain(rig: Rig, keep: str) -> None:
    rig.instep("space", "retain", "yard", "--type", "reading", "--keep", keep, "--yes", *rig.admin)


def _expire(rig: Rig, office: Device, reading: str) -> None:
    def has_expired() -> bool:
        rig.instep("cluster", "expire", rig.cluster, "--yes")
        office.sync()
        return office.get(reading).get("error") == "not_found"

    until(has_expired, "the reading expires", 40, 1)


def _refused(device: Device) -> list[str]:
    return [it["reason"] for it in device.ok("GET", f"{device.base}/refused")["changes"]]


def _readings(device: Device) -> list[Json]:
    device.sync()
    found = device.ok("GET", f"{device.base}/contents?type=reading")["objects"]
    return [it["json"] for it in found if not it["deleted"]]


def _retry(device: Device) -> None:
    device.sync()
    device.ok("POST", f"{device.base}/refused/retry")
    device.sync()


def _pace(device: Device, pace: str) -> None:
    device.ok("PUT", "/v1/pace", {"pace": pace})


def _copy(rig: Rig, device: Device) -> None:
    device.stop()
    shell("cp", "-a", device.data, rig.folder / "copy")
    device.start()


def _put_back(rig: Rig, device: Device) -> None:
    device.wipe()
    shell("cp", "-a", rig.folder / "copy", device.data)
    device.start()
    _pace(device, "live")


def _sleep_through_a_rule(rig: Rig) -> tuple[Device, Device]:
    rig.start()
    office, tablet = rig.device("office"), rig.device("tablet")
    _pace(tablet, "paused")
    _retain(rig, "8s")
    office.sync()
    _expire(rig, office, office.save("reading", {})["id"])
    return office, tablet


@case(20)
def a_retry_brings_an_expired_object_back_once_keep_is_longer(rig: Rig) -> Seen:
    """The tablet's folder is from before the object was saved. In the control `keep` stays the same."""
    rig.start()
    _retain(rig, "8s")
    office, tablet = rig.device("office"), rig.device("tablet")
    _pace(tablet, "paused")
    reading = tablet.create("reading", SECRET)["id"]
    _copy(rig, tablet)
    _pace(tablet, "live")
    tablet.sync()
    _expire(rig, office, reading)
    if not rig.is_control:
        _retain(rig, "30d")
    _put_back(rig, tablet)
    _retry(tablet)
    found = _readings(office)
    return SECRET in found, f"the office has {found}; refused: {_refused(tablet)}"


@case(40)
def a_restored_folders_retry_brings_a_renewed_and_expired_object_back(rig: Rig) -> Seen:
    """The copy is from between the refusal and the first retry. In the control it is from after that retry."""
    office, tablet = _sleep_through_a_rule(rig)
    tablet.create("reading", SECRET)
    _pace(tablet, "live")
    tablet.sync()
    need(_refused(tablet), "the reading is refused")
    if not rig.is_control:
        _copy(rig, tablet)
    _retry(tablet)
    if rig.is_control:
        _copy(rig, tablet)
    need(_readings(office) == [SECRET], "a retry saves it")
    reading = office.ok("GET", f"{office.base}/objects?type=reading")["objects"][0]["id"]
    _expire(rig, office, reading)
    _put_back(rig, tablet)
    _retry(tablet)
    found = _readings(office)
    return SECRET in found, f"the office has {found}; refused: {_refused(tablet)}"


@case(20)
def a_restored_folders_retry_brings_an_erased_object_back_once_keep_has_changed(rig: Rig) -> Seen:
    """The copy is from before the first retry, whose object is then erased. In the control `keep` stays the same."""
    office, tablet = _sleep_through_a_rule(rig)
    _retain(rig, "30d")
    tablet.create("reading", SECRET)
    _copy(rig, tablet)
    _pace(tablet, "live")
    _retry(tablet)
    need(_readings(office) == [SECRET], "a retry saves it")
    reading = office.ok("GET", f"{office.base}/objects?type=reading")["objects"][0]["id"]
    rig.instep("space", "erase", "yard", reading, "--yes", *rig.admin)
    if not rig.is_control:
        _retain(rig, "31536007s")
    _put_back(rig, tablet)
    _retry(tablet)
    found = _readings(office)
    return SECRET in found, f"the office has {found}; refused: {_refused(tablet)}"
