"""A backup's run that is under way when something happens spoils the restore of the complete runs before it."""

import json
import os
import time

from catalogue import Seen, case
from network import Link, Way
from processes import Process
from rig import Ran, Rig
from waits import need, until


def _begin_slow_run(rig: Rig) -> tuple[Process, Link]:
    run, link = Process(rig.program, rig.folder / "run"), Link(kbit=2000)
    rig.processes.append(run)
    link.carry(run, rig.nodes)
    run.spawn("cluster", "backup", rig.cluster, rig.folder / "backup")
    until(lambda: link.crossed(Way.DOWN) > 500_000, "the run is under way")
    return run, link


def _lose_the_nodes_during_a_run(rig: Rig) -> None:
    run, link = _begin_slow_run(rig)
    for node in rig.nodes:
        node.wipe()
    link.cut()
    need(run.exit_code() != 0, "the run is cut short")


def _rebuild_and_restore(rig: Rig, *more: object) -> Ran:
    addresses = [node.address for node in rig.nodes]
    for node in rig.nodes:
        node.wipe()
    rig.instep("cluster", "rebuild", rig.cluster, *addresses, "--separate" if "--until" in more else "--yes")
    for _ in addresses:
        rig.new_node().start()
    rig.ready()
    restored = rig.attempt("cluster", "restore", rig.cluster, rig.folder / "backup", "--yes", *more)
    rig.open()
    return restored


@case(80)
def no_device_syncs_after_a_disaster_that_cut_a_backup_short(rig: Rig) -> Seen:
    """A complete run has 20 orders. Each then gets a large change, and the cluster is lost while a run fetches those.

    In the control, it is lost just before that run."""
    rig.start()
    writer = rig.device("writer")
    orders = [writer.save("order", {"n": number}) for number in range(20)]
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    for order in orders:
        writer.edit(order["id"], {"sketch": os.urandom(100_000).hex()})
    writer.flush()
    writer.wipe()
    if not rig.is_control:
        _lose_the_nodes_during_a_run(rig)

    restored = _rebuild_and_restore(rig)
    office = rig.device("office", waits=False)
    syncs = office.syncs(60)
    pending = office.status()["pending"]
    return not syncs, f"the restore exits with {restored.code}; a new device syncs: {syncs}, with {pending} pending"


@case(30)
def a_restore_to_a_time_before_a_deletion_deletes_the_space(rig: Rig) -> Seen:
    """A space is deleted while a run is under way, and `--until` names a time just before the deletion.

    In the control, the run has ended by then."""
    rig.start()
    writer = rig.device("writer")
    orders = [writer.save("order", {"n": number}) for number in range(20)]
    rig.instep("cluster", "backup", rig.cluster, rig.folder / "backup")
    writer.fill("log", 4000, 10_000, step=20)
    writer.flush()
    writer.wipe()
    run, link = _begin_slow_run(rig)
    if rig.is_control:
        link.shape(0)
        run.exit_code()
    time.sleep(1.1)
    before = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
    time.sleep(1.1)
    rig.instep("space", "delete", rig.space, "--yes", *rig.admin)
    link.shape(0)
    need(run.exit_code() == 0, "the run succeeds")

    restored = _rebuild_and_restore(rig, "--until", before)
    back = sum(space["objects"] for space in json.loads(rig.instep("space", "list", "--json", *rig.admin)))
    return back < len(orders), f"the restore exits with {restored.code}, and {back} objects are back"
