"""A large payload is called saved with too few copies, or does not come back."""

import os

from catalogue import Seen, case
from disks import Disk
from rig import Rig
from waits import need, until


@case(30)
def photo_stays_lost_though_its_device_holds_it(rig: Rig) -> Seen:
    """Two owners lose their disks, and the third has only the photo's record. In the control it lacks that too."""
    *lost, third = rig.init()
    disk = rig.disk(Disk, 200, third)
    rig.start()
    camera, photo = rig.device("camera"), os.urandom(10 << 20)
    if rig.is_control:
        third.stop()
    disk.fill(25 << 20)
    made = camera.save("photo", photo)
    until(lambda: camera.status()["in_step"], "the camera is in step")
    until(lambda: rig.is_control or third.space(rig.space).get("objects") == 1, "the third owner has the record")
    need(rig.is_control or third.metric("missing_payloads"), "it lacks the photo")
    for node in lost:
        node.wipe()
    disk.unfill()
    for node in rig.nodes if rig.is_control else lost:
        node.start()
    rig.ready(120)
    rig.attempt("cluster", "status", rig.cluster)
    rig.attempt("cluster", "open", rig.cluster)
    camera.syncs(30)
    path = f"{camera.base}/objects/{made['id']}/changes/{made['change']}"
    need(camera.ok("GET", path) == photo, "the camera holds the photo")
    office = rig.device("office", waits=False)
    office.syncs(70)
    is_back = office.call("GET", path)[1] == photo
    return not is_back, f"the photo comes back: {is_back}"
