"""A tablet brings back a lost cutoff, and the nodes take a later edit for a part of what was restored."""

from cases.seals import _rebuild_and_restore
from cases.stranded_edits import _back_up_and_expire, _come_back, _restore_with_the_old_folder
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import need


def _edit_behind_a_lost_cutoff(rig: Rig) -> tuple[Device, str]:
    """Gives the stopped tablet that has the cutoff, and the edited reading."""
    rig.start()
    sleeper = rig.device("sleeper")
    _back_up_and_expire(rig, sleeper)
    sleeper.sync()
    sleeper.stop()
    _restore_with_the_old_folder(rig, restarts=False)
    crew = rig.device("crew")
    reading = crew.ok("GET", f"{crew.base}/objects?type=reading")["objects"][0]["id"]
    need(crew.edit(reading, {"n": 1}, "wait=saved")["saved"], "the edit is saved")
    crew.wipe()
    return sleeper, reading


@case(40)
def lost_cutoff_deletes_an_object_that_was_edited_between_two_restores(rig: Rig) -> Seen:
    """In the control there is no second restore."""
    is_control, rig.is_control = rig.is_control, False
    sleeper, reading = _edit_behind_a_lost_cutoff(rig)
    if not is_control:
        rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
        _rebuild_and_restore(rig)
    _come_back(rig, sleeper)
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the edited reading is gone, with no run of `cluster expire` since the edit: {is_gone}"


@case(40)
def lost_cutoff_deletes_an_edited_object_at_a_refilled_node(rig: Rig) -> Seen:
    """The backup is merged again, which takes another `open`. In the control no node has lost its disk before that."""
    is_control, rig.is_control = rig.is_control, False
    sleeper, reading = _edit_behind_a_lost_cutoff(rig)
    node = rig.nodes[3]
    if not is_control:
        node.wipe()
        node.start()
        rig.ready()
    rig.instep("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes")
    rig.open()
    rig.firewall.cut(sleeper, rig.nodes[1:3], resets=True)
    _come_back(rig, sleeper)
    is_gone = not rig.device("office").has(reading)
    return is_gone, f"the edited reading is gone: {is_gone}"
