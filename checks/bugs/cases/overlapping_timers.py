"""A backup is a little older than a deletion, and a restore takes it for one that has gone on without it."""

import os
import shutil
import subprocess
import time

from cases.backups import _back_up, _command, _open, _rebuild, _restore
from cases.seals import CUTOFF, SEAL, _due_reading, _having
from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import need, until


def _with_a_slow_clock(rig: Rig, *words: object) -> None:
    """It is 20 s behind the nodes', which the commands accept. In the control it is right."""
    line = ["faketime", "-f", "+0" if rig.is_control else "-20", rig.program, *words]
    subprocess.run(list(map(str, line)), check=True, env=os.environ | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"})


def _back_up_during_an_expiry(rig: Rig) -> str:
    """Both timers fire on the hour. In the control the backup has ended first. Gives the expired reading."""
    rig.start()
    tablet = rig.device("tablet")
    reading = _due_reading(rig, tablet, 4)
    tablet.wipe()
    if rig.is_control:
        _back_up(rig)
    expire = _command(rig, "expire", Link(rtt=0.2), "cluster", "expire", rig.cluster, "--yes")
    if not rig.is_control:
        until(lambda: _having(rig, SEAL), "an owner logs the seal", 30, 0.002)
        _back_up(rig)
        need(not _having(rig, CUTOFF), "the backup is ahead of the cutoff")
    need(expire.exit_code() == 0, "the reading expires")
    until(lambda: len(_having(rig, CUTOFF)) == 3, "all owners log the cutoff")
    time.sleep(1)
    return reading


@case(30)
def a_backup_from_during_an_expiry_cannot_be_restored_with_a_surviving_folder(rig: Rig) -> Seen:
    _back_up_during_an_expiry(rig)
    rig.nodes[0].stop()
    found = shutil.copytree(rig.nodes[0].data, rig.folder / "found")
    _rebuild(rig)
    restored = _restore(rig, found)
    return restored.code != 0, str(restored)


@case(30)
def a_backup_from_during_an_expiry_fails_to_restore_two_lost_owners(rig: Rig) -> Seen:
    _back_up_during_an_expiry(rig)
    for node in rig.nodes[1:]:
        node.wipe()
    for node in rig.nodes[1:]:
        node.start()
    rig.ready()
    restored = _restore(rig)
    return restored.code != 0, str(restored)


@case(30)
def a_restore_revives_what_a_command_with_a_slow_clock_has_expired(rig: Rig) -> Seen:
    rig.start()
    tablet = rig.device("tablet")
    reading = _due_reading(rig, tablet, 4)
    _back_up(rig)
    _with_a_slow_clock(rig, "cluster", "expire", rig.cluster, "--yes")
    tablet.sync()
    need(not tablet.has(reading), "the reading expires")
    tablet.wipe()
    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    is_back = rig.device("office").has(reading)
    return is_back, f"the expired reading is back: {is_back}"


@case(20)
def no_space_is_restored_after_a_command_with_a_slow_clock_has_deleted_one(rig: Rig) -> Seen:
    rig.start()
    rig.new_space("depot")
    _back_up(rig)
    _with_a_slow_clock(rig, "space", "delete", "depot", "--yes", *rig.admin)
    _rebuild(rig)
    restored = _restore(rig)
    return restored.code != 0, str(restored)
