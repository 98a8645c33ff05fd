"""A short query that SQLite turns into a huge one."""

import re
from pathlib import Path

from cases.apps import _keep, _rows
from catalogue import Seen, case
from rig import Rig


@case(15, needs_room=True)
def a_short_query_takes_a_gigabyte_before_it_runs(rig: Rig) -> Seen:
    """Each of 22 `WITH` tables uses the last one's column twice. In the control they are `MATERIALIZED`."""
    rig.start()
    tablet, how = rig.device("tablet"), "MATERIALIZED" if rig.is_control else ""
    _keep(tablet, "order", {})
    steps = "".join(f", c{step + 1} AS {how} (SELECT x + x AS x FROM c{step})" for step in range(22))
    rows = _rows(tablet, f"WITH c0 AS (SELECT 1 AS x){steps} SELECT x FROM c22")
    peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{tablet.pid}/status").read_text())[0]) >> 10
    return peak_mib > 512, f"it gives {rows}, and the device has taken {peak_mib} MiB"
