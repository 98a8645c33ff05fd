"""A backup key does more than back up, outlives its revocation, or stops working."""

import json
import os
import shutil
from pathlib import Path

from cases.backups import _folder, _lacking, _open, _rebuild, _restore
from cases.following import _wait_for_the_backup
from catalogue import Seen, case
from processes import Process
from rig import Ran, Rig
from waits import NEVER, need, waited


def _add(rig: Rig, name: str) -> tuple[Path, str]:
    return rig.folder / name, rig.instep("cluster", "backup-key", "add", rig.cluster, rig.folder / name)


def _back_up(rig: Rig, keys: Path) -> Ran:
    return rig.attempt("cluster", "backup", keys, _folder(rig))


@case(30)
def a_backup_key_makes_no_whole_backup_or_can_do_more(rig: Rig) -> Seen:
    rig.start()
    tablet, stolen = rig.device("tablet"), rig.enrol("stolen")
    written = [tablet.save("order", {"n": 1}), tablet.save("photo", os.urandom(300_000))]
    rig.revoke(rig.space, stolen)
    keys, _ = _add(rig, "for-backup")
    run = _back_up(rig, keys)
    as_admin = ["--cluster", rig.map, "--admin", keys / "backup.key"]
    shutil.copytree(keys, renamed := rig.folder / "renamed")
    (renamed / "backup.key").rename(renamed / "admin.key")
    others = [
        ("space", "grant", rig.space, stolen.id, "--role", "admin", "--reinstate", *as_admin),
        ("space", "erase", rig.space, written[0]["id"], "--yes", *as_admin),
        ("space", "delete", rig.space, "--yes", *as_admin),
        ("cluster", "restore", renamed, _folder(rig), "--yes"),
        ("cluster", "backup-key", "add", renamed, rig.folder / "further"),
    ]
    allowed = [line[:2] for line in others if rig.attempt(*line).code == 0]
    has_journal = any((_folder(rig) / "journal-copies").glob("*"))
    tablet.kill()
    _rebuild(rig)
    restored = _restore(rig)
    _open(rig)
    lacking = _lacking(rig, written)
    shutil.copy(rig.map, keys)
    later = _back_up(rig, keys)
    is_wrong = any(it.code != 0 for it in (run, restored, later)) or not has_journal or bool(allowed) or lacking > 0
    seen = f"the run gave {run}; it has the journal: {has_journal}; also allowed: {allowed}; lacking: {lacking}"
    return is_wrong, f"{seen}; after a rebuild a run gave {later}"


@case(40)
def a_revoked_backup_key_still_reads(rig: Rig) -> Seen:
    """One node is down meanwhile, and another later loses its disk. An outdated copy of the folder runs the repair."""
    asleep, emptied, _ = rig.start()
    tablet = rig.device("tablet")
    (keys, key), (other_keys, _) = _add(rig, "leaked"), _add(rig, "other")
    shutil.copytree(rig.cluster, outdated := rig.folder / "outdated")
    follower = Process(rig.program, rig.folder / "follower")
    rig.processes.append(follower)
    follower.spawn("cluster", "backup", keys, _folder(rig), "--follow")
    _wait_for_the_backup(rig)
    asleep.stop()
    rig.instep("cluster", "backup-key", "revoke", rig.cluster, key)
    asleep.start()
    need(rig.is_healthy(60), "the node is back")
    emptied.wipe()
    emptied.start()
    need(rig.is_healthy(60), "the node is refilled")
    tablet.save("order", {"n": 1})
    is_told = waited(lambda: follower.has_logged("revoked"), 30) < NEVER
    follower.kill()
    answered = [_back_up(rig, keys).error.count("is revoked")]
    rig.instep("cluster", "repair", outdated)
    answered.append(_back_up(rig, keys).error.count("is revoked"))
    objects = json.loads(rig.attempt("verify", _folder(rig), "--json").out)["objects"]
    other = _back_up(rig, other_keys)
    is_wrong = not is_told or answered != [3, 3] or objects > 0 or other.code != 0
    return is_wrong, f"refusing nodes: {answered}; it has got {objects} objects; told: {is_told}; another key: {other}"
