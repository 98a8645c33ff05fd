"""An export with a named object whose last patch was no JSON object."""

from catalogue import Seen, case
from rig import Rig


def _comes_back(rig: Rig, patch: str, *flags: str) -> Seen:
    rig.start()
    office, other = rig.device("office"), rig.device("other", spaces=[rig.new_space("depot")])
    jobs = [office.ok("PUT", f"{office.base}/named/job/A-{number}", {"done": False})["id"] for number in range(20)]
    office.edit(jobs[0], b"a photo")
    rig.instep("put", "-", "--object", jobs[0], "--as", "json", "-d", office.data, given=patch)
    rig.instep("export", rig.folder / "copy", *flags, "-d", office.data)
    ran = rig.attempt("import", rig.folder / "copy", "--objects", "-d", other.data)
    return other.held("job") != 20, f"{other.held('job')} of 20 are back; exit {ran.code}: {ran.error[-60:]}"


@case(10)
def one_cleared_object_keeps_a_whole_export_from_being_imported(rig: Rig) -> Seen:
    """The patch `null` clears a value. The control clears its one field."""
    return _comes_back(rig, '{"done": null}' if rig.is_control else "null", "--objects")


@case(10)
def so_does_one_whose_value_is_a_list_in_a_plain_export(rig: Rig) -> Seen:
    """The control changes its one field."""
    return _comes_back(rig, '{"done": true}' if rig.is_control else "[1]")
