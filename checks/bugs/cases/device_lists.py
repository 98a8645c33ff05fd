"""What `cluster devices` says of a tablet."""

import time
from pathlib import Path

from catalogue import Seen, case
from rig import Rig


@case(40)
def a_lost_tablet_is_never_listed_as_silent_after_a_nodes_clock_was_ahead(rig: Rig) -> Seen:
    """One node runs with a wrong date for some seconds, which is then put right."""
    nodes = rig.init()
    if not rig.is_control:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        nodes[0].environment = {"LD_PRELOAD": str(library), "FAKETIME": "+400d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    rig.start()
    tablet = rig.device_at(nodes[:1], "tablet")
    time.sleep(4)
    tablet.kill()
    nodes[0].stop()
    nodes[0].environment = {}
    nodes[0].start()
    rig.ready()
    time.sleep(12)
    is_listed = tablet.id in rig.instep("cluster", "devices", rig.cluster, "--not-seen", "5s")
    row = next(line for line in rig.instep("cluster", "devices", rig.cluster).splitlines() if tablet.id in line)
    return not is_listed, f"dead for 12 s; --not-seen 5s lists it: {is_listed}; its row: {' '.join(row.split()[1:5])}"
