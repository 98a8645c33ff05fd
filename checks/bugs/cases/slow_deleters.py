"""A space is backed up, and then deleted from a machine whose clock is a little behind."""

from cases.backups import _back_up, _rebuild, _restore
from catalogue import Seen, case
from rig import Rig
from waits import shell


@case(20)
def restore_refuses_all_spaces_after_a_deletion_by_a_slow_clock(rig: Rig) -> Seen:
    """The clock is 20 s behind. In the control it is right."""
    rig.start()
    spaces = rig.spaces(2)
    tablet = rig.device("tablet", spaces=spaces)
    for space in spaces:
        tablet.at(space).save("order", {})
    _back_up(rig)
    clock = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "-0s" if rig.is_control else "-20s"]
    shell(*clock, rig.program, "space", "delete", "depot1", "--yes", *rig.admin)
    _rebuild(rig)
    restored = _restore(rig)
    return restored.code != 0, f"the restore exits with {restored.code}: {restored.error[-250:]!r}"
