"""A photo is brought back twice, while its order stays."""

from cases.exports import _delete_all, _export, _has_lost_its_photo, _import, _live
from catalogue import Seen, case
from rig import Rig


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
