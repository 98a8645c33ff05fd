"""A restore is run a second time, after the first has repeated an expiry from the journal."""

import json
import shutil

from cases.backups import _back_up, _open, _rebuild, _restore
from cases.seals import _due_reading, _expire
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(15)
def a_repeated_restore_calls_its_sound_backup_damaged(rig: Rig) -> Seen:
    """Objects expire after the last backup. In the control they expire before it."""
    rig.start()
    tablet = rig.device("tablet")
    _due_reading(rig, tablet, 4)
    tablet.wipe()
    _back_up(rig)
    need("expired 1 object" in _expire(rig).out, "the reading expires")
    if rig.is_control:
        _back_up(rig)
    _rebuild(rig)
    need(_restore(rig).code == 0, "the first restore succeeds")
    again = _restore(rig)
    return again.code != 0, f"the repeat exits with {again.code}: {again.error[-400:]!r}"


@case(20)
def a_restore_refuses_a_backup_beside_a_folder_of_the_cluster_that_was_restored_from_it(rig: Rig) -> Seen:
    """The cluster is lost again, but for one folder. In the control the objects expire before the backup."""
    rig.start()
    tablet = rig.device("tablet")
    _due_reading(rig, tablet, 4)
    tablet.wipe()
    _back_up(rig)
    need("expired 1 object" in _expire(rig).out, "the reading expires")
    if rig.is_control:
        _back_up(rig)
    _rebuild(rig)
    need(_restore(rig).code == 0, "the first restore succeeds")
    _open(rig)
    survivor = rig.running()[0]
    survivor.stop()
    found = shutil.copytree(survivor.data, rig.folder / "found")
    _rebuild(rig)
    again = _restore(rig, found)
    return again.code != 0, f"the second restore exits with {again.code}: {again.error[-300:]!r}"


@case(20)
def a_repeated_restore_calls_its_backup_damaged_if_the_journals_expiry_is_dated_ahead(rig: Rig) -> Seen:
    """0.9.0 dated it by the operator's clock. In the control its date is right."""
    rig.start()
    tablet = rig.device("tablet")
    _due_reading(rig, tablet, 4)
    tablet.wipe()
    _back_up(rig)
    need("expired 1 object" in _expire(rig).out, "the reading expires")
    last = max(rig.cluster.glob("journal/0*.json"))
    entry = json.loads(last.read_text())
    entry["time_ms"] += 0 if rig.is_control else 86_400_000
    last.write_text(json.dumps(entry))
    _rebuild(rig)
    need("repeated the expiry" in _restore(rig).error, "the first restore repeats the expiry")
    again = _restore(rig)
    return again.code != 0, f"the repeat exits with {again.code}: {again.error[-400:]!r}"
