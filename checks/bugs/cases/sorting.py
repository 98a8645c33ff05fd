"""The temporary files of queries."""

import os

from catalogue import Seen, case
from processes import noise
from rig import Rig


@case(5)
def large_sorts_fail_in_a_folder_whose_name_is_not_utf8(rig: Rig) -> Seen:
    """In the control the same name is in UTF-8."""
    rig.start()
    tablet = rig.device("tablet")
    tablet.batch([{"type": "job", "patch": {"text": noise(1500)}} for _ in range(4000)])
    tablet.stop()
    name = "büro".encode("utf-8" if rig.is_control else "latin-1")
    tablet.data = tablet.data.rename(rig.folder / os.fsdecode(name))
    tablet.start()
    status, reply = tablet.call("PUT", f"{tablet.base}/tables/job", {"indexes": [["text"]], "search": []})
    return status != 200, f"making an index gives {status} {reply}"
