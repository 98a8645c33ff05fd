"""A photo is brought back twice, while its order stays."""

import re

from cases.exports import _delete_all, _export, _has_lost_its_photo, _import, _live
from cases.seals import _expire, _retain
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import need, until


@case(5)
def an_order_loses_a_photo_that_is_brought_back_twice(rig: Rig) -> Seen:
    """In the control the order is deleted the second time too."""
    rig.start()
    office = rig.device("office")
    office.save("order", {"photo": office.save("photo", bytes(50_000))["id"]})
    _export(rig, office, "all")
    _delete_all(office)
    _import(rig, office, "all")
    office.ok("DELETE", f"{office.base}/objects/{_live(office, 'photo')[0]['id']}")
    if rig.is_control:
        _delete_all(office)
    _import(rig, office, "all")
    return _has_lost_its_photo(office)


@case(5)
def an_order_loses_a_photo_that_is_erased_and_brought_back_again(rig: Rig) -> Seen:
    """In the control the photo is only deleted."""
    rig.start()
    office = rig.device("office")
    office.save("order", {"photo": office.save("photo", bytes(50_000))["id"]})
    _export(rig, office, "all")
    _delete_all(office)
    _import(rig, office, "all")
    photo = _live(office, "photo")[0]["id"]
    office.ok("DELETE", f"{office.base}/objects/{photo}?wait=saved")
    if not rig.is_control:
        rig.instep("space", "erase", "yard", photo, "--yes", *rig.admin)
    office.sync()
    _import(rig, office, "all")
    return _has_lost_its_photo(office)


def _erase(rig: Rig, office: Device, photo: str) -> None:
    office.sync()
    rig.instep("space", "erase", "yard", photo, "--yes", *rig.admin)
    office.sync()


@case(10)
def an_order_loses_a_photo_that_is_erased_each_time_and_imported_elsewhere(rig: Rig) -> Seen:
    """Each import is on a new device, which has never held the erased photo. In the control it is only deleted."""
    rig.start()
    office = rig.device("office")
    office.save("order", {"photo": office.save("photo", bytes(50_000))["id"]})
    _export(rig, office, "all")
    _delete_all(office)
    _import(rig, office, "all")
    for name in ("second", "third"):
        photo = _live(office, "photo")[0]["id"]
        office.ok("DELETE", f"{office.base}/objects/{photo}?wait=saved")
        if not rig.is_control:
            _erase(rig, office, photo)
        office = rig.device(name)
        office.sync()
        _import(rig, office, "all")
    return _has_lost_its_photo(office)


@case(10)
def an_import_replaces_another_erased_photo_that_an_app_has_named(rig: Rig) -> Seen:
    """The app has put the second exported photo in the place of the first. In the control that is not erased."""
    rig.start()
    office = rig.device("office")
    photos = [office.save("photo", {"n": number})["id"] for number in range(2)]
    order = office.save("order", {"photo": photos[0]})["id"]
    _export(rig, office, "all")
    _delete_all(office)
    ids = _import(rig, office, "all")["ids"]
    first, other = (ids[photo] for photo in photos)
    office.edit(ids[order], {"photo": other})
    for photo in (first,) if rig.is_control else (first, other):
        _erase(rig, office, photo)
    _import(rig, office, "all")
    named = office.get(ids[order])["value"]["photo"]
    return named != other, f"the app has named {other[:8]}, and the order names {named[:8]}"


@case(20)
def an_order_silently_loses_a_photo_that_expires_and_is_brought_back_again(rig: Rig) -> Seen:
    """The operator mends what the import lists. In the control the photo is only deleted."""
    rig.start()
    office = rig.device("office")
    need(_retain(rig, "4s", "photo").code == 0, "the rule is set")
    office.sync()
    office.save("order", {"photo": office.save("photo", bytes(50_000))["id"]})
    _export(rig, office, "all")
    _delete_all(office)
    _import(rig, office, "all")

    def has_expired() -> bool:
        _expire(rig)
        office.sync()
        return not office.held("photo")

    if rig.is_control:
        office.ok("DELETE", f"{office.base}/objects/{_live(office, 'photo')[0]['id']}")
    else:
        until(has_expired, "the photos expire", 60, 1)
    imported = rig.attempt("import", rig.folder / "all", "--objects", "--device", office.data)
    listed = re.findall(r"(\w{64}) names \w{64}, which is gone, .* now (\w{64})", imported.error)
    for order, photo in listed if imported.code == 1 else []:
        office.edit(order, {"photo": photo})
    _import(rig, office, "all")
    return _has_lost_its_photo(office)
