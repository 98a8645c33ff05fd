"""Writers at three owners add types to a space that has more than a third of the limit."""

import os

from catalogue import Seen, case
from processes import Device
from rig import Rig
from waits import after, side_by_side


@case(100)
def photos_of_new_types_hold_each_other_up(rig: Rig) -> Seen:
    """In the control the space has 1,000 types, and not 1,400."""
    nodes = rig.start()
    writers = [rig.device(f"writer{node.index}") for node in nodes]
    for writer, node in zip(writers, nodes, strict=True):
        rig.firewall.cut(writer, [other for other in nodes if other is not node], resets=True)
        writer.sync()
    writers[0].batch([{"type": f"old{it}", "patch": {}} for it in range(1000 if rig.is_control else 1400)])
    for writer in writers:
        writer.sync()

    def write(writer: Device) -> float:
        return writer.time_to_save(writer.name, os.urandom(300_000), 90)

    times = side_by_side(write, writers, 3)
    return max(times) > 20, f"the photos are saved {[after(it) for it in times]}"
