"""Edits of the members that follow a cutoff which a restore has lost."""

import contextlib
import shutil
import time

from cases.durability import _faulty
from cases.seals import _due_reading, _edit_the_reading, _expire, _rebuild_and_restore, _retain
from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import NEVER, need, say, waited


def _back_up_and_expire(rig: Rig, tablet: Device) -> None:
    _due_reading(rig, tablet, 4)
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, rig.folder / "copy")
    need(rig.is_control or "expired 1" in _expire(rig).out, "the reading expires")


def _restore_with_the_old_folder(rig: Rig, restarts: bool = True, edits: bool = False) -> None:
    """If the reading is edited, its lost cutoff is refused."""
    shutil.rmtree(rig.cluster)
    (rig.folder / "copy").rename(rig.cluster)
    _rebuild_and_restore(rig)
    if edits:
        _edit_the_reading(rig)
    if not restarts:
        return
    for node in rig.nodes[-3:]:
        node.restart()
    rig.ready()


def _come_back(rig: Rig, device: Device) -> None:
    """The operator opens the cluster whenever it is closed."""

    def open_and_sync() -> bool:
        rig.attempt("cluster", "status", rig.cluster)
        say(device.name, rig.attempt("cluster", "open", rig.cluster))
        device.wake()
        return device.syncs(3)

    device.start()
    waited(open_and_sync, 30)


def _promotion(rig: Rig, is_stale_one_first: bool) -> tuple[int, str]:
    """Gives how many of the crew's 5 orders are back, and its line among the members."""
    rig.start()
    stale = rig.device("stale")
    _back_up_and_expire(rig, stale)
    crew = rig.device("crew", role="reader")
    stale.sync()
    stale.stop()
    rig.grant(rig.space, crew)
    crew.sync()
    orders = [crew.save("order", {"n": number})["id"] for number in range(5)]
    crew.sync()
    crew.stop()
    _restore_with_the_old_folder(rig, edits=True)
    for device in (stale, crew) if is_stale_one_first else (crew, stale):
        _come_back(rig, device)
    newcomer = rig.device("newcomer")
    waited(lambda: all(map(newcomer.has, orders)), 10)
    say("the crew has", crew.status()["refused"], "refused changes")
    members = rig.instep("space", "members", "yard", *rig.admin).splitlines()
    return sum(map(newcomer.has, orders)), "".join(line for line in members if crew.id in line)


@case(60)
def saved_work_is_refused_if_a_tablet_that_missed_a_promotion_returns_first(rig: Rig) -> Seen:
    """After an expiry a crew is enrolled as a reader, and then made a writer. In the control nothing has expired."""
    back, member = _promotion(rig, is_stale_one_first=True)
    return back < 5 or "writer" not in member, f"{back} of 5 saved orders are back; the crew is now: {member}"


@case(60)
def tablet_that_missed_a_promotion_undoes_it(rig: Rig) -> Seen:
    """The same, but that tablet returns last."""
    back, member = _promotion(rig, is_stale_one_first=False)
    return "writer" not in member, f"{back} of 5 saved orders are back; the crew is now: {member}"


@case(30)
def tablet_that_was_enrolled_after_a_lost_cutoff_stays_shut_out(rig: Rig) -> Seen:
    """It alone holds the cutoff, which may come back. In the control nothing has expired."""
    rig.start()
    office = rig.device("office")
    _back_up_and_expire(rig, office)
    office.wipe()
    crew = rig.device("crew")
    crew.sync()
    crew.stop()
    _restore_with_the_old_folder(rig)
    crew.start()
    took = waited(lambda: crew.syncs(3), 20)
    return took == NEVER, f"it syncs after {took:.1f} s"


@case(60)
def in_step_with_a_wrong_digest_after_a_failed_commit(rig: Rig) -> Seen:
    """The tablet hears a cutoff while its writes fail, and a restore then loses it. In the control they work."""
    rig.start()
    tablet = rig.device("tablet", ["reading"])
    _due_reading(rig, tablet, 4)
    tablet.sync()
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    shutil.copytree(rig.cluster, rig.folder / "copy")
    failing = _faulty(rig, tablet, "pwrite64,pwritev,pwritev2", "error=EIO")
    with contextlib.nullcontext() if rig.is_control else failing:
        need("expired 1" in _expire(rig).out, "the reading expires")
        time.sleep(8)
        need(rig.is_control or tablet.status()["problem"] is not None, "the cutoff cannot be stored")
        rig.offline(tablet)
    old = list(rig.nodes)
    _restore_with_the_old_folder(rig, restarts=False)
    rig.firewall.heal(tablet, old)
    tablet.wake()

    def agrees() -> bool:
        status = tablet.status()
        return bool(status["in_step"]) and {node.digest(rig.space) for node in rig.running()} == {status["digest"]}

    took = waited(agrees, 60)
    return took == NEVER, f"in step: {tablet.status()['in_step']}, with {tablet.held('reading')} readings held"


@case(60)
def labels_and_stricter_rules_behind_a_refused_cutoff_are_lost(rig: Rig) -> Seen:
    """In the control nothing has expired, so the tablet brings the edits themselves back."""
    rig.start()
    tablet = rig.device("tablet")
    need(_retain(rig, "90d", "photo").code == 0, "photos have a rule")
    _back_up_and_expire(rig, tablet)
    line = f"{tablet.id} Van 3\n"
    rig.instep("space", "grant", "yard", "--from", "-", "--role", "writer", *rig.admin, given=line)
    need(_retain(rig, "30d", "photo").code == 0 and _retain(rig, "7d", "note").code == 0, "the rules are set")
    tablet.sync()
    tablet.stop()
    _restore_with_the_old_folder(rig, edits=True)
    _come_back(rig, tablet)
    shown = rig.instep("space", "members", "yard", *rig.admin) + rig.instep("space", "retain", "yard", *rig.admin)
    lacking = [words for words in ("Van 3", "30d", "7d") if words not in shown]
    return bool(lacking) or not tablet.syncs(10), f"the space lacks {lacking}: {' '.join(shown.split())}"
