"""A space is moved off a node whose log is damaged."""

import os

from catalogue import Seen, case
from disks import files_with
from rig import Rig
from waits import NEVER, after, need, until, waited


@case(90)
def erased_photo_stays_on_a_former_owner_that_has_quarantined_its_log(rig: Rig) -> Seen:
    """The node is down during the move, and has deleted that log by the erasure. In the control its log is sound."""
    former = rig.start(4)[0]
    space = rig.spaces_owned_by((0, 1, 2))[0]
    writer, secret = rig.device("writer", spaces=[space]), os.urandom(32)
    photo = writer.save("photo", secret + os.urandom(50_000))["id"]
    writer.fill("order", 3000, 1000)
    writer.sync()
    need(rig.is_healthy(30), "the cluster is healthy")
    former.stop()
    if not rig.is_control:
        for file in (former.data / "store/log").iterdir():
            with file.open("r+b") as log:
                log.seek(200_000)
                log.write(os.urandom(600_000))
        rig.attempt("verify", former.data, "--repair")
    rig.instep("space", "move", space, "--to", "1,2,3", *rig.admin)
    former.start()
    need(rig.is_healthy(30), "the cluster is healthy")
    until(lambda: not any(former.data.glob("store/set-apart-*")), "no damaged log is left")
    rig.instep("space", "erase", space, photo, "--yes", *rig.admin)
    took = waited(lambda: not files_with(former.data, secret), 70, 1)
    is_named = "keeps" in rig.instep("cluster", "status", rig.cluster)
    return took == NEVER, f"the photo leaves its former owner {after(took)}; the status names that node: {is_named}"
