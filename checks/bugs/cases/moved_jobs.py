"""Named objects are copied to another space, and their source goes on putting rows."""

from cases.exports import _export, _import, _live
from catalogue import Seen, case
from rig import Rig


@case(5)
def an_unchanged_file_wipes_a_crews_edits_once_its_jobs_are_brought_back(rig: Rig) -> Seen:
    """In the control the file is imported again into the first space."""
    rig.start()
    office, other = rig.device("office"), rig.device("other", spaces=[rig.new_space("depot")])
    file = rig.folder / "jobs.jsonl"
    file.write_text('{"no": "A-17", "state": "open"}\n')
    nightly = ["import", "--records", file, "--type", "job", "--name-field", "no", "--wait", "--device"]
    rig.instep(*nightly, office.data)
    office.edit(_live(office, "job")[0]["id"], {"state": "done", "note": "Clip renewed"}, "wait=saved")
    _export(rig, office, "all")
    _import(rig, other, "all")
    device = office if rig.is_control else other
    [before] = _live(device, "job")
    rig.instep(*nightly, device.data)
    after = device.get(before["id"])
    is_wiped = after["value"] != before["json"] and not after["conflicts"]
    return is_wiped, f"{before['json']} becomes {after['value']}, conflicts: {after['conflicts']}"


@case(5)
def an_unchanged_file_wipes_a_crews_edits_once_its_jobs_are_copied_as_records(rig: Rig) -> Seen:
    """In the control the file is imported again into the first space."""
    rig.start()
    office, other = rig.device("office"), rig.device("other", spaces=[rig.new_space("depot")])
    file, copy = rig.folder / "jobs.jsonl", rig.folder / "copy.jsonl"
    file.write_text('{"no": "A-17", "state": "open"}\n')
    named = ["--type", "job", "--name-field", "no", "--wait", "--device"]
    rig.instep("import", "--records", file, *named, office.data)
    office.edit(_live(office, "job")[0]["id"], {"state": "done", "note": "Clip renewed"}, "wait=saved")
    rig.instep("export", "--records", copy, "--type", "job", "--device", office.data)
    rig.instep("import", "--records", copy, *named, other.data)
    device = office if rig.is_control else other
    [before] = _live(device, "job")
    rig.instep("import", "--records", file, *named, device.data)
    after = device.get(before["id"])
    is_wiped = after["value"] != before["json"] and not after["conflicts"]
    return is_wiped, f"{before['json']} becomes {after['value']}, conflicts: {after['conflicts']}"
