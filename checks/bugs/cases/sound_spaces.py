"""One space is restored from a backup in which only another is damaged."""

import os

from cases.backups import _back_up, _folder, _restore
from catalogue import Seen, case
from rig import Rig


@case(20)
def restore_of_a_sound_space_fails_for_the_damage_of_another(rig: Rig) -> Seen:
    """In the control nothing is damaged."""
    rig.start()
    spaces = rig.spaces(2)
    tablet = rig.device("tablet", spaces=spaces)
    tablet.save("order", {})
    tablet.at(spaces[1]).fill("order", 2000, 1000)
    tablet.at(spaces[1]).sync()
    _back_up(rig)
    if not rig.is_control:
        with max((_folder(rig) / "packs").iterdir(), key=lambda it: it.stat().st_size).open("r+b") as pack:
            pack.seek(1_000_000)
            pack.write(os.urandom(100))
    restored = _restore(rig, "--space", "yard")
    return restored.code != 0, str(restored)
