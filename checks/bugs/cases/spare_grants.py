"""A backup's second copy of the grants."""

from cases.backups import _back_up, _folder, _rebuild, _restore
from catalogue import Seen, case
from rig import Rig
from waits import need


@case(30)
def pruning_another_space_throws_away_the_only_sound_copy_of_the_grants(rig: Rig) -> Seen:
    """One bit is flipped in a space's grants, and the last run prunes a deleted space. The control prunes nothing."""
    rig.start()
    # A pack begins with the members of the space that has the lowest id.
    kept, deleted = sorted(rig.spaces(2))
    tablet = rig.device("tablet", spaces=[kept, deleted])
    tablet.fill("order", 100, 100)
    tablet.flush()
    tablet.at(deleted).save("order", {"n": 1})
    tablet.wipe()
    _back_up(rig)
    pack = min((_folder(rig) / "packs").iterdir())
    content = bytearray(pack.read_bytes())
    content[50] ^= 1
    pack.write_bytes(content)
    rig.instep("space", "delete", deleted, "--yes", *rig.admin)
    _back_up(rig, "--undo-days", 7 if rig.is_control else 0)
    _rebuild(rig)
    restored = _restore(rig, "--space", kept)
    need(restored.out.startswith("restored "), f"the restore ends: {restored}")
    return int(restored.out.split()[1]) < 100, restored.out
