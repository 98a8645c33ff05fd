"""A tablet's process is frozen for minutes, while beats wait in its socket."""

import platform
import time
from pathlib import Path

from catalogue import Seen, case
from network import Link
from processes import Device
from rig import Rig
from waits import Repeating, need, now, side_by_side, until

RECVFROM = {"x86_64": "45", "aarch64": "207"}


def _freeze_in_a_read(tablet: Device) -> None:
    """One that is stopped while it waits looks at its timers first when it goes on, and gives its link up."""
    tasks = Path(f"/proc/{tablet.pid}/task").iterdir()
    driver = next(task for task in tasks if (task / "comm").read_text().strip() == "instep-device")

    def is_frozen() -> bool:
        tablet.pause()
        time.sleep(0.0005)
        if (driver / "syscall").read_text().split()[0] == RECVFROM[platform.machine()]:
            return True
        tablet.resume()
        return False

    until(is_frozen, f"{tablet.name} is stopped in a read", 90, 0.0003)


@case(380, is_by_name=True)
def a_tablet_that_was_frozen_for_six_minutes_is_in_step_on_old_heads(rig: Rig) -> Seen:
    """Tablets are frozen for 340 s, and lose their network early on. In the control they are frozen for 310 s."""
    nodes = rig.start()
    office, links = rig.device("office"), [Link() for _ in range(3)]
    order = office.save("order", {"state": "open"})["id"]
    tablets = [rig.device(f"tablet{n}", ["order"], link=link) for n, link in enumerate(links)]
    wakes_at: dict[Device, float] = {}
    with Repeating(0.01, lambda: office.fill("order", 20, 10)):
        for tablet, link in zip(tablets, links, strict=True):
            _freeze_in_a_read(tablet)
            wakes_at[tablet] = now() + (310 if rig.is_control else 340)
            time.sleep(3)
            link.go_silent(nodes)
    need(office.edit(order, {"state": "cancelled"}, "wait=saved")["saved"], "the edit is saved")
    saved_at = now()

    def wake(tablet: Device) -> tuple[bool, str]:
        time.sleep(wakes_at[tablet] - now())
        tablet.resume()
        in_step = 0
        for _ in range(100):
            status = tablet.status()
            in_step += status["in_step"]
            time.sleep(0.1)
        need(tablet.get(order)["value"] == {"state": "open"}, "the tablet lacks the edit")
        age, behind = now() - saved_at, status["seconds_behind"]
        seen = f"in step at {in_step} of 100 looks, then {behind:.0f} s behind without an edit of {age:.0f} s ago"
        return in_step > 0 or behind < age - 1, seen

    found = side_by_side(wake, tablets, len(tablets))
    return any(is_wrong for is_wrong, _ in found), "; ".join(seen for _, seen in found)
