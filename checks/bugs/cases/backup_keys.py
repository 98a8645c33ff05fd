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


def _outlives_its_revocation(rig: Rig, nodes_are_put_back: bool) -> Seen:
    """The copy of the cluster's folder is from before the revocation, and the backup is from after it."""
    nodes = rig.start()
    tablet = rig.device("tablet")
    tablet.save("order", {"n": 1})
    tablet.kill()
    shutil.copytree(rig.cluster, outdated := rig.folder / "outdated")
    (keys, key), (other_keys, _) = _add(rig, "leaked"), _add(rig, "other")
    if nodes_are_put_back:
        for node in nodes:
            node.stop()
        for node in nodes:
            shutil.copytree(node.data, rig.folder / f"{node.name}-copy")
            node.start()
        need(rig.is_healthy(60), "the nodes are back")
    else:
        shutil.copytree(rig.cluster, outdated, dirs_exist_ok=True)
    rig.instep("cluster", "backup-key", "revoke", rig.cluster, key)
    repair = rig.attempt("cluster", "repair", rig.cluster)
    need(_back_up(rig, other_keys).code == 0, "the other key makes a backup")
    if not rig.is_control:
        shutil.rmtree(rig.cluster)
        shutil.copytree(outdated, rig.cluster)
    if nodes_are_put_back:
        for node in nodes:
            node.wipe()
        for node in nodes:
            shutil.copytree(rig.folder / f"{node.name}-copy", node.data, dirs_exist_ok=True)
            node.start()
        rig.ready()
    else:
        _rebuild(rig)
    need(_restore(rig).code == 0, "the backup is restored")
    _open(rig)
    for folder in (keys, other_keys):
        shutil.copy(rig.map, folder)
    revoked, other = (rig.attempt("cluster", "backup", it, it / "read") for it in (keys, other_keys))
    is_wrong = revoked.error.count("is revoked") != 3 or other.code != 0 or repair.code != 0
    return is_wrong, f"the revoked key got {revoked}; the other got {other}; a repair gave {repair}"


@case(30)
def a_rebuild_from_an_older_folder_admits_a_revoked_backup_key(rig: Rig) -> Seen:
    return _outlives_its_revocation(rig, nodes_are_put_back=False)


@case(30)
def a_restore_onto_older_disks_admits_a_revoked_backup_key(rig: Rig) -> Seen:
    """Here only the nodes know the key."""
    return _outlives_its_revocation(rig, nodes_are_put_back=True)
