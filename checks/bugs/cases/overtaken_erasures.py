"""A period expires while `space erase` looks for its objects in each type."""

import signal
import subprocess
import time

from cases.seals import _due_reading, _expire
from catalogue import Seen, case
from rig import Rig
from waits import after, need, waited


@case(60)
def erase_never_ends_once_a_period_of_another_type_has_expired_meanwhile(rig: Rig) -> Seen:
    """The other types and the pause only widen the moment. In the control nothing expires."""
    rig.start()
    tablet = rig.device("tablet")
    tablet.batch([{"type": f"a{number}", "patch": {}} for number in range(1300)])
    _due_reading(rig, tablet, 4)
    zones = [it["id"] for it in tablet.batch([{"type": "zone", "patch": {}}] * 3000)]
    tablet.sync()
    line = [str(it) for it in (rig.program, "space", "erase", "yard", *zones, "--yes", *rig.admin)]
    with subprocess.Popen(line) as erase:
        try:
            time.sleep(0.3)
            erase.send_signal(signal.SIGSTOP)
            need(erase.poll() is None, "it is still looking")
            need(rig.is_control or "expired 1" in _expire(rig).out, "the reading expires")
            erase.send_signal(signal.SIGCONT)
            took = waited(lambda: erase.poll() is not None, 30)
        finally:
            erase.kill()
    return erase.returncode != 0, f"it ends {after(took)}, with {erase.returncode}"
