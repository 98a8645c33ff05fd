"""After a lost disk, a restore or a second start of a key, the wrong party is let in or kept out."""

import time

from catalogue import HERE, Seen, case
from network import Link
from processes import HOST, Node, Process
from rig import Rig
from waits import NEVER, need, side_by_side, until, waited


@case(20)
def space_create_after_a_restore_lets_a_revoked_device_in(rig: Rig) -> Seen:
    """The space, the grant and the revocation are all newer than the backups. The control does not create it again."""
    rig.start()
    rig.back_up()
    late = rig.new_space("late")
    stolen = rig.device("stolen", spaces=[late])
    stolen.save("order", {"n": 1})
    stolen.stop()
    rig.revoke(late, stolen)
    rig.restore(rig.nodes)
    rig.open()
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
    code = None if twin.is_running() else twin.exit_code()
    unit = (HERE / "../../deploy/instep-node.service").read_text()
    is_restarted = code is not None and f"\nRestartPreventExitStatus={code}\n" not in unit
    seen = f"the genuine node runs: {genuine.is_running()}; the twin exits with {code}, to be restarted: {is_restarted}"
    return not genuine.is_running() or is_restarted, seen


def _remove_the_last_node_after_its_backup(rig: Rig, nodes: int, objects: int, size: int) -> str:
    """Returns a space that it had, and of which no device has a copy."""
    gone = rig.start(nodes)[-1]
    space = rig.spaces_owned_by((0, 1, gone.index))[0]
    writer = rig.device("writer", spaces=[space])
    writer.fill("order", objects, size)
    writer.flush()
    writer.wipe()
    need(rig.is_healthy(60), "the cluster is healthy")
    gone.back_up()
    rig.ready()
    rig.instep("cluster", "remove-node", rig.cluster, gone.index)
    return space


@case(60, needs_room=True)
def half_of_a_restore_is_opened_in_silence(rig: Rig) -> Seen:
    """The restore from a removed node's folder is killed half way. In the control it runs to its end."""
    space = _remove_the_last_node_after_its_backup(rig, 4, 3000, 8000)
    *staying, gone = rig.nodes
    for node in rig.nodes:
        node.wipe()
    gone.restore()
    for node in staying:
        node.start()
    rig.ready()
    restore = ("cluster", "restore", rig.cluster, gone.data, "--yes")

    def count() -> int:
        return max(int(node.space(space).get("objects", 0)) for node in staying)

    if rig.is_control:
        rig.instep(*restore)
    else:
        command = Process(rig.program, rig.folder / "restore")
        Link(kbit=8_000).carry(command, staying)
        command.spawn(*restore)
        until(count, "the restore is under way")
        command.kill()
        need(count() < 3000, "the restore was cut short")
    is_open = any(rig.attempt("cluster", "open", rig.cluster).code == 0 for _ in range(4))
    if not is_open:
        rig.instep(*restore)
        rig.open()
    objects = count()
    return objects < 3000, f"the cluster opened at once: {is_open}; objects of 3000: {objects}"
