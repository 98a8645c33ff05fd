"""An object is brought back a second time, from another export or by another device."""

from cases.exports import _delete_all, _export, _import, _live
from catalogue import Seen, case
from rig import Rig


@case(5)
def a_later_export_can_never_be_imported_after_an_earlier_one(rig: Rig) -> Seen:
    """All that came from the earlier one is deleted again. In the control no order was edited between the two."""
    rig.start()
    office = rig.device("office")
    orders = [office.save("order", {"no": number})["id"] for number in range(100)]
    _export(rig, office, "monday")
    if not rig.is_control:
        office.edit(min(orders), {"done": True})
    _export(rig, office, "tuesday")
    _delete_all(office)
    _import(rig, office, "monday")
    _delete_all(office)
    runs = [rig.attempt("import", rig.folder / "tuesday", "--objects", "--device", office.data) for _ in range(3)]
    held = _live(office, "order")
    return len(held) != 100, f"three runs exit with {[run.code for run in runs]}; {len(held)} of 100 {runs[-1].error}"


@case(5)
def a_folder_that_is_exported_to_again_doubles_what_it_brings_back(rig: Rig) -> Seen:
    """In the control each export has a folder of its own."""
    rig.start()
    office = rig.device("office")
    office.save("order", {"no": 1})
    counts = []
    for day in range(3):
        folder = f"copy{day * rig.is_control}"
        _export(rig, office, folder)
        _delete_all(office)
        _import(rig, office, folder)
        counts.append(len(_live(office, "order")))
    return counts != [1, 1, 1], f"one order comes back as {counts}"


@case(5)
def an_import_that_another_device_repeats_doubles_every_object(rig: Rig) -> Seen:
    """That device has synced. In the control the first one repeats it."""
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop")
    office.save("order", {"no": 1})
    _export(rig, office, "all")
    _delete_all(office)
    _import(rig, office, "all")
    laptop.sync()
    _import(rig, office if rig.is_control else laptop, "all")
    office.sync()
    held = len(_live(office, "order"))
    return held != 1, f"the space has the order {held} times"


@case(5)
def a_repeated_import_rewrites_an_edit_that_names_the_old_id(rig: Rig) -> Seen:
    """In the control the import is not repeated."""
    rig.start()
    office = rig.device("office")
    old = office.save("order", {"no": 1})["id"]
    _export(rig, office, "all")
    _delete_all(office)
    new = _import(rig, office, "all")["ids"][old]
    office.edit(new, {"former_id": old}, "wait=saved")
    if not rig.is_control:
        _import(rig, office, "all")
    found = office.get(new)["value"]["former_id"]
    return found != old, f"{old[:8]} was saved, and the field has {found[:8]}"
