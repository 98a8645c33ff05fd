"""A disaster in the middle of the upgrade from 0.10.0."""

import time

from catalogue import Seen, case
from rig import Rig


@case(30)
def a_restore_beside_one_node_of_0_10_0_leaves_out_all_grants_since_an_expiry(rig: Rig) -> Seen:
    """Two nodes are upgraded, objects expire, and a tablet is enrolled and saves. After a backup, those two lose their
    disks. There are many spaces, since the restore goes to one owner of each.

    In the control, the third node is upgraded before the restore."""
    new, rig.program = rig.program, rig.program.with_name("instep-0.10.0")
    last, *upgraded = rig.start()
    spaces = rig.spaces(20)
    for node in upgraded:
        node.program = rig.program = new
        node.restart()
        rig.ready()
    sensor = rig.device("sensor", spaces=spaces)
    for space in spaces:
        rule = ["--type", "reading", "--keep", "1s", "--even-if-edited", "--yes"]
        rig.instep("space", "retain", space, *rule, *rig.admin)
        sensor.at(space).sync()
    # A type's first expiry needs all three owners.
    for is_last_away in (False, True):
        if is_last_away:
            last.stop()
        for space in spaces:
            sensor.at(space).save("reading", {})
        time.sleep(2)
        rig.instep("cluster", "expire", rig.cluster, "--yes")
    tablet = rig.device("tablet", spaces=spaces)
    orders = {space: tablet.at(space).save("order", {})["id"] for space in spaces}
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")

    for lost in (sensor, tablet, *upgraded):
        lost.wipe()
    if rig.is_control:
        last.program = new
    for node in rig.nodes:
        node.start()
    rig.ready()
    restored = rig.attempt("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes")
    rig.open()
    office = rig.device("office", spaces=spaces)
    back = sum(office.at(space).has(order) for space, order in orders.items())
    return back < 20, f"the restore exits with {restored.code}, and {back} of 20 orders are back"


@case(90)
def a_tablet_cannot_bring_back_saved_work_through_a_node_of_0_10_0(rig: Rig) -> Seen:
    """With one node upgraded and after a backup, objects expire, and a visitor is enrolled and saves. A tablet in each
    space holds all that when the nodes' folders are put back.

    In the control, nothing is upgraded."""
    new, rig.program = rig.program, rig.program.with_name("instep-0.10.0")
    first, *_ = rig.start()
    spaces = rig.spaces(16)
    if not rig.is_control:
        first.program = rig.program = new
        first.restart()
        rig.ready()
    tablets = [rig.device(f"tablet{number}", spaces=[space]) for number, space in enumerate(spaces)]
    for space, tablet in zip(spaces, tablets, strict=True):
        rule = ["--type", "reading", "--keep", "1s", "--even-if-edited", "--yes"]
        rig.instep("space", "retain", space, *rule, *rig.admin)
        tablet.sync()
        tablet.save("reading", {})
    rig.back_up()
    time.sleep(2)
    rig.instep("cluster", "expire", rig.cluster, "--yes")
    visitor = rig.device("visitor", spaces=spaces)
    orders = {space: visitor.at(space).save("order", {})["id"] for space in spaces}
    visitor.wipe()
    for tablet in tablets:
        tablet.sync()

    rig.restore(rig.nodes)
    rig.open()
    for tablet in tablets:
        tablet.wake()
        tablet.syncs(10)
    office = rig.device("office", spaces=spaces)
    back = sum(office.at(space).has(order) for space, order in orders.items())
    refused = sum(tablet.status()["refused"] for tablet in tablets)
    return back < 16, f"{back} of 16 orders are back, and the tablets list {refused} changes as refused"
