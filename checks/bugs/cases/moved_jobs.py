"""Named objects are copied to another space, and their source goes on putting rows."""

from collections.abc import Callable

from cases.exports import _export, _import, _live
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import need

NAMED = ["--type", "job", "--name-field", "no", "--wait", "--device"]


def _copy_and_put_again(rig: Rig, copy: Callable[[Device, Device], object]) -> Seen:
    """In the control the file is imported again into the first space."""
    rig.start()
    office, other = rig.device("office"), rig.device("other", spaces=[rig.new_space("depot")])
    file = rig.folder / "jobs.jsonl"
    file.write_text('{"no": "A-17", "state": "open"}\n')
    rig.instep("import", "--records", file, *NAMED, office.data)
    office.edit(_live(office, "job")[0]["id"], {"state": "done", "note": "Clip renewed"}, "wait=saved")
    copy(office, other)
    device = office if rig.is_control else other
    [before] = _live(device, "job")
    rig.instep("import", "--records", file, *NAMED, device.data)
    after = device.get(before["id"])
    is_wiped = after["value"] != before["json"] and not after["conflicts"]
    return is_wiped, f"{before['json']} becomes {after['value']}, conflicts: {after['conflicts']}"


def _copy_objects(rig: Rig, office: Device, other: Device) -> None:
    _export(rig, office, "all")
    _import(rig, other, "all")


@case(5)
def an_unchanged_file_wipes_a_crews_edits_once_its_jobs_are_brought_back(rig: Rig) -> Seen:
    return _copy_and_put_again(rig, lambda office, other: _copy_objects(rig, office, other))


@case(5)
def an_unchanged_file_wipes_a_crews_edits_once_its_jobs_are_brought_back_from_a_plain_export(rig: Rig) -> Seen:
    def copy(office: Device, other: Device) -> None:
        rig.instep("export", rig.folder / "all", "--device", office.data)
        _import(rig, other, "all")

    return _copy_and_put_again(rig, copy)


@case(5)
def an_unchanged_file_wipes_a_crews_edits_once_its_jobs_come_from_a_folder_that_had_an_older_row(rig: Rig) -> Seen:
    """The source catches up with an edit between two plain exports to one folder."""

    def copy(office: Device, other: Device) -> None:
        export, file = ["export", rig.folder / "all", "--device", office.data], rig.folder / "jobs.jsonl"
        rig.instep(*export)
        file.write_text('{"no": "A-17", "state": "done", "note": "Clip renewed"}\n')
        rig.instep("import", "--records", file, *NAMED, office.data)
        rig.instep(*export)
        _import(rig, other, "all")
        other.edit(_live(other, "job")[0]["id"], {"state": "checked"})

    return _copy_and_put_again(rig, copy)


@case(5)
def an_unchanged_file_wipes_a_crews_edits_once_its_jobs_are_copied_as_records(rig: Rig) -> Seen:
    """The operator does as the export says, if that fails."""

    def copy(office: Device, other: Device) -> None:
        records = rig.folder / "copy.jsonl"
        export = ["export", "--records", records, "--type", "job", "--device", office.data]
        exported = rig.attempt(*export)
        if exported.code == 0:
            rig.instep("import", "--records", records, *NAMED, other.data)
            return
        need("--objects" in exported.error and not records.exists(), f"it names the way out: {exported.error}")
        _copy_objects(rig, office, other)
        rig.instep(*export, "--merge-edits")
        need("Clip renewed" in records.read_text(), "a report has the edits")

    return _copy_and_put_again(rig, copy)
