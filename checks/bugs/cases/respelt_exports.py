"""An export has met Windows: its editors, or its disks."""

from cases.exports import _export, _import, _live
from catalogue import Seen, case
from disks import Exfat
from rig import Rig
from waits import need


@case(5)
def a_name_file_from_a_windows_editor_gives_another_name(rig: Rig) -> Seen:
    """The import asks for other names, which get CRLF and a byte order mark. In the control they get neither."""
    rig.start()
    office = rig.device("office")
    jobs = [office.ok("PUT", f"{office.base}/named/job/{name}", {"state": "open"})["id"] for name in "AB"]
    _export(rig, office, "all")
    for job, text in zip(jobs, ["A2\n", "B2\n"] if rig.is_control else ["A2\r\n", "\ufeffB2\n"], strict=True):
        office.ok("DELETE", f"{office.base}/objects/{job}")
        (rig.folder / f"all/job/{job}.name").write_bytes(text.encode())
    _import(rig, office, "all")
    names = sorted(it["name"] for it in _live(office, "job"))
    return names != ["A2", "B2"], f"the names are {names}"


@case(5)
def objects_come_back_from_a_memory_stick_under_other_types(rig: Rig) -> Seen:
    """The stick has exFAT. In the control the export is on an ordinary disk."""
    rig.start()
    office, other = rig.device("office"), rig.device("other", spaces=[rig.new_space("depot")])
    office.batch([{"type": kind, "patch": {"was": kind}} for kind in ("crm:lead", "Order", "order")])
    folder = (rig.folder if rig.is_control else rig.disk(Exfat, 32).path) / "copy"
    if rig.attempt("export", folder, "--objects", "--device", office.data).code != 0:
        return False, "the export fails"
    if rig.attempt("import", folder, "--objects", "--device", other.data).code != 0:
        return False, "the import fails"
    types = {it["json"]["was"]: it["type"] for it in other.ok("GET", f"{other.base}/contents")["objects"]}
    need(len(types) == 3, "all objects are back")
    return any(was != kind for was, kind in types.items()), f"both commands exit with 0, and the types become {types}"
