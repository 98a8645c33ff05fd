"""Bringing objects back from an export."""

import json

from catalogue import Seen, case
from processes import Device, Json
from rig import Rig


def _live(device: Device, kind: str) -> list[Json]:
    return [it for it in device.ok("GET", f"{device.base}/contents?type={kind}")["objects"] if not it["deleted"]]


def _export(rig: Rig, office: Device, folder: str) -> None:
    rig.instep("export", rig.folder / folder, "--objects", "--device", office.data)


def _import(rig: Rig, office: Device, folder: str) -> Json:
    words = ["--objects", "--wait", "--json", "--device", office.data]
    report: Json = json.loads(rig.instep("import", rig.folder / folder, *words))
    return report


def _delete_all(office: Device) -> None:
    for it in _live(office, "photo") + _live(office, "order"):
        office.ok("DELETE", f"{office.base}/objects/{it['id']}")


def _has_lost_its_photo(office: Device) -> Seen:
    [order], [photo] = _live(office, "order"), _live(office, "photo")
    named = order["json"]["photo"]
    return named != photo["id"], f"the order names {named[:8]}, and the photo is {photo['id'][:8]}"


@case(5)
def an_order_that_is_brought_back_loses_its_imported_file(rig: Rig) -> Seen:
    """In the control the file has a caption."""
    rig.start()
    office = rig.device("office")
    (rig.folder / "files").mkdir()
    (rig.folder / "files/axle.jpg").write_bytes(bytes(1000))
    rig.instep("import", rig.folder / "files", "--type", "photo", "--device", office.data)
    [photo] = _live(office, "photo")
    if rig.is_control:
        office.edit(photo["id"], {"caption": "Axle"})
    office.save("order", {"photo": photo["id"]})
    _export(rig, office, "all")
    _delete_all(office)
    _import(rig, office, "all")
    return _has_lost_its_photo(office)


@case(5)
def an_import_reports_an_object_that_it_has_not_brought_back(rig: Rig) -> Seen:
    """The photo has been brought back and deleted once before. In the control it has not."""
    rig.start()
    office = rig.device("office")
    office.save("photo", bytes(50_000))
    _export(rig, office, "all")
    for _ in range(1 if rig.is_control else 2):
        _delete_all(office)
        imported = _import(rig, office, "all")["imported"]
    held = len(_live(office, "photo"))
    return held != 1, f"it reports {imported} imported, and the space has {held}"
