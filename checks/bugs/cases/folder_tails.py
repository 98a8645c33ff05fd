"""A crashed node's folder as the source of a restore."""

import os
from functools import partial

from cases.seals import _rebuild_and_restore
from cases.suspected import _die_with_a_write, _start_with_a_link_to_node_0
from catalogue import Seen, case
from rig import Rig
from waits import need, say, until


@case(150)
def restore_leaves_out_saved_objects_whose_batch_has_a_taken_name(rig: Rig) -> Seen:
    """After a backup a tablet saves a batch of 21 sign-offs. All nodes crash, and the
    backup is restored. One of the names is signed off again, but not in the control. Then a node's folder turns up."""
    nodes = rig.start()
    first, second = (rig.device(name) for name in ("first", "second"))
    rights = ["--role=writer", "--create-only=signoff"]
    rig.instep("space", "grant", rig.space, first.id, second.id, *rights, *rig.admin)
    second.sync()
    second.stop()
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    first.sync()
    puts = [{"type": "signoff", "name": f"track-{number}", "patch": {"safe": True}} for number in range(21)]
    _, *others = (it["id"] for it in first.batch(puts))
    first.sync()
    need(not first.status()["refused"], "all is saved")
    for lost in (*nodes, first):
        lost.kill()
    found = nodes[0].data.rename(rig.folder / "found")
    _rebuild_and_restore(rig)
    second.start()
    second.sync()
    name = "track-99" if rig.is_control else "track-0"
    # Names wait for two minutes after an opening.
    path = f"{second.base}/named/signoff/{name}?wait=saved&timeout_ms=180000"
    need(second.ok("PUT", path, {"safe": True})["saved"], "it is saved")
    restored = rig.attempt("cluster", "restore", rig.cluster, found, "--yes")
    rig.instep("cluster", "status", rig.cluster)
    rig.instep("cluster", "open", rig.cluster)
    back = sum(map(rig.device("office").has, others))
    say(restored)
    return back < 20, f"{back} of the 20 other saved sign-offs are back; the restore exited with {restored.code}"


@case(40)
def restore_prefers_a_put_that_was_never_saved_to_the_saved_one(rig: Rig) -> Seen:
    """Node 0's disk drops out with an unsaved put. After its refill another tablet saves that name and 20 more, and all
    nodes crash. All four folders are restored, the earlier disk first, or in the control last."""
    link = _start_with_a_link_to_node_0(rig)
    node, *others = rig.nodes
    first, second = (rig.device(name, role=None) for name in ("first", "second"))
    rig.firewall.cut(first, others, resets=True)
    rig.instep("space", "grant", rig.space, first.id, second.id, "--role=writer", "--create-only=signoff", *rig.admin)
    for tablet in (first, second):
        until(partial(tablet.syncs, 5), "the tablet joins")
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    path, mark = f"{first.base}/named/signoff/track-0", os.urandom(8).hex()
    _die_with_a_write(node, link, lambda: first.ok("PUT", path, {"safe": False, "note": mark}), mark.encode())
    first.wipe()
    earlier, node.data = node.data, rig.folder / "spare"
    node.start()
    need(rig.is_healthy(30), "the node is refilled")
    puts = second.batch([{"type": "signoff", "name": f"track-{n}", "patch": {"safe": True}} for n in range(21)])
    second.flush()
    need(not second.status()["refused"], "all are saved")
    for lost in (*rig.nodes, second):
        lost.kill()
    folders = [it.data.rename(rig.folder / f"found{it.index}") for it in rig.nodes]
    _rebuild_and_restore(rig, *map(str, [*folders, earlier] if rig.is_control else [earlier, *folders]))
    office = rig.device("office")
    back, value = sum(office.has(it["id"]) for it in puts[1:]), office.get(puts[0]["id"]).get("value")
    return back < 20 or value != {"safe": True}, f"the sign-off is {value}, and {back} of the 20 others are back"
