"""A folder that is put back from a copy retries before it has synced."""

from cases.renewals import SECRET, _copy, _pace, _readings, _refused, _retain, _retry, _sleep_through_a_rule
from catalogue import Seen, case
from rig import Rig
from waits import need, shell


@case(20)
def a_retry_ahead_of_the_first_sync_brings_an_erased_object_back(rig: Rig) -> Seen:
    """`keep` changes between the copy and the first retry. In the control the copy syncs before it retries."""
    office, tablet = _sleep_through_a_rule(rig)
    _retain(rig, "30d")
    tablet.create("reading", SECRET)
    _pace(tablet, "live")
    tablet.sync()
    need(_refused(tablet), "the reading is refused")
    _copy(rig, tablet)
    _retain(rig, "365d")
    _retry(tablet)
    need(_readings(office) == [SECRET], "a retry saves it")
    reading = office.ok("GET", f"{office.base}/objects?type=reading")["objects"][0]["id"]
    rig.instep("space", "erase", "yard", reading, "--yes", *rig.admin)
    tablet.wipe()
    shell("cp", "-a", rig.folder / "copy", tablet.data)
    if not rig.is_control:
        rig.offline(tablet)
    tablet.start()
    if rig.is_control:
        tablet.sync()
    tablet.ok("POST", f"{tablet.base}/refused/retry")
    if not rig.is_control:
        rig.online(tablet)
    tablet.sync()
    found = _readings(office)
    return SECRET in found, f"the office has {found}; refused: {_refused(tablet)}"
