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
