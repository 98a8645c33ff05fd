"""After a lost disk, a restore or a second start of a key, the wrong party is let in or kept out."""

import time

from catalogue import Seen, case
from processes import HOST, Node
from rig import Rig
from waits import NEVER, need, side_by_side, waited


@case(20)
def space_create_after_a_restore_lets_a_revoked_device_in(rig: Rig) -> Seen:
    """The space, the grant and the revocation are all newer than the backups. The control does not create it again."""
    nodes = rig.start()
    rig.back_up()
    late = rig.new_space("late")
    stolen = rig.device("stolen", spaces=[late])
    stolen.save("order", {"n": 1})
    stolen.stop()
    rig.revoke(late, stolen)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.restore()
        node.start("--recover")
    rig.ready()
    rig.instep("cluster", "open", rig.cluster)
    if not rig.is_control:
        rig.attempt("space", "create", "late", *rig.admin)
    stolen.start()
    path = f"{stolen.base}/objects?type=order&wait=saved&timeout_ms=1000"
    has_saved = waited(lambda: stolen.call("POST", path, {"n": 2})[0] == 200, 8, 0.3) < NEVER
    return has_saved, f"the revoked device saves: {has_saved}"


@case(45)
def one_lost_disk_closes_a_young_cluster(rig: Rig) -> Seen:
    """One of five nodes first starts after another has lost its disk. In the control all five have run before."""
    lost, *_, late = rig.init(5)
    for node in rig.nodes if rig.is_control else rig.nodes[:4]:
        node.start()
    time.sleep(5)
    made = side_by_side(lambda n: rig.attempt("space", "create", f"site{n}", *rig.admin, limit=6), range(12), 12)
    spaces = [it.out for it in made if it.code == 0 and lost.space(it.out)]
    need(spaces, "a space of that node is created")
    rig.device("writer", spaces=spaces[:1]).save("order", {"n": 0})
    lost.wipe()
    lost.start()
    time.sleep(4)
    if not rig.is_control:
        late.start()
    is_closed = waited(lambda: any(node.has_logged("closed to devices") for node in rig.nodes), 15) < NEVER
    return is_closed, f"spaces are closed: {is_closed}"


@case(25)
def genuine_node_exits_as_a_twin(rig: Rig) -> Seen:
    """While it is paused for 6 s, its key is started at another address. The control does not pause it."""
    genuine = rig.start()[0]
    rig.device("writer").save("order", {"n": 0})
    twin = Node(rig.program, rig.folder / "twin", rig.cluster, 0, ["--listen", f"{HOST}:7410"])
    rig.processes.append(twin)
    if not rig.is_control:
        genuine.pause()
    twin.start()
    time.sleep(6)
    genuine.resume()
    time.sleep(15)
    return not genuine.is_running(), f"the genuine node runs: {genuine.is_running()}; the twin: {twin.is_running()}"
