"""After a restore, tablets have unsaved puts, and also hold saved work that the cluster has lost."""

from pathlib import Path

from cases.backups import _back_up, _open, _rebuild, _restore
from catalogue import Seen, case
from processes import Device, Json
from rig import Rig
from waits import need, until, waited


def _put(device: Device, name: str, query: str = "") -> Json:
    written: Json = device.ok("PUT", f"{device.base}/named/signoff/{name}?{query}", {"by": device.name})
    return written


def _restore_beside_rivals(rig: Rig, program_of_author: Path) -> Seen:
    """The author of the saved sign-offs is back after ten seconds. In the control the backup has the other work too."""
    rig.start()
    new, rig.program = rig.program, program_of_author
    ada = rig.device("ada")
    rig.program = new
    rivals = [rig.device(f"rival{number}") for number in range(8)]
    rights = ["--role", "writer", "--types", "order", "--create-only", "signoff"]
    rig.instep("space", "grant", rig.space, ada.id, *(it.id for it in rivals), *rights, *rig.admin)
    _back_up(rig)
    for rival in rivals:
        rival.fill("order", 500, 100, 1)
        rival.flush()
    if rig.is_control:
        _back_up(rig)
    for rival in rivals:
        rival.sync()
        rig.offline(rival)
    until(lambda: not any(it.status()["connected"] for it in rivals), "the rivals are offline")
    saved = [_put(ada, it.name, "wait=saved") for it in rivals]
    need(all(it["saved"] for it in saved), "the sign-offs are saved")
    need(not any(_put(it, it.name)["saved"] for it in rivals), "each rival puts one of those names later, offline")
    ada.stop()

    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    for rival in rivals:
        rig.online(rival)
        rival.wake()
    waited(lambda: all(it.is_saved() for it in rivals), 10)
    ada.start()
    ada.sync()
    waited(lambda: all(it.is_saved() for it in rivals), 20)
    office = rig.device("office")
    shown = [office.get(it["id"]) for it in saved]
    rivalled, changed = sum(len(it["heads"]) > 1 for it in shown), sum(it["value"]["by"] != "ada" for it in shown)
    seen = f"of 8 saved sign-offs, {rivalled} have a rival, and {changed} show its value"
    return rivalled + changed > 0, f"{seen}; their author lists {ada.status()['refused']} as refused"


@case(40)
def a_new_put_skips_the_head_start_if_its_tablet_brings_back_other_work(rig: Rig) -> Seen:
    return _restore_beside_rivals(rig, rig.program)


@case(40)
def a_saved_sign_off_of_a_tablet_of_0_10_0_is_lost_to_such_a_put(rig: Rig) -> Seen:
    return _restore_beside_rivals(rig, rig.program.with_name("instep-0.10.0"))
