"""The digest in every beat, on real processes: it raises no false alarm, beside this release or the last."""

import time

from cases.mixed_releases import PREVIOUS
from cases.seals import _expire, _retain
from catalogue import Seen, case
from network import Link
from rig import Rig
from waits import Repeating, need, until


def _busy_space(rig: Rig, has_old_nodes: bool) -> Seen:
    """Writes, grants and cutoffs come side by side for 20 s. In the control there are only writes."""
    new, old = rig.program, rig.program.with_name(f"instep-{PREVIOUS}")
    rig.program = old if has_old_nodes else new
    rig.start()
    need(_retain(rig, "2s").code == 0, "the rule is set")
    rig.program = old
    earlier = rig.device("earlier", ["order"])
    rig.program = new
    writer = rig.device("writer")
    readers = [
        rig.device("orders", ["order"]),
        rig.device("readings", ["reading"]),
        rig.device("far", ["order"], link=Link(rtt=0.2)),
    ]
    rig.program = old if has_old_nodes else new
    expiries: list[str] = []

    def write() -> None:
        for kind, count in (("order", 50), ("reading", 200), ("log", 250)):
            writer.fill(kind, count, 100)

    def administer() -> None:
        if not rig.is_control:
            rig.enrol(f"crew{len(expiries)}")
            expiries.append(_expire(rig).out)

    with Repeating(0.05, write), Repeating(0.5, administer), Repeating(1, readers[0].sync):
        time.sleep(20)
    need(rig.is_control or sum("expired" in it for it in expiries) >= 2, f"periods expire: {expiries[-2:]}")
    writer.sync()
    everybody = [writer, earlier, *readers]
    until(lambda: len({it.status()["digest"] for it in everybody}) == 1, "all have one digest", 120)
    until(lambda: all(it.status()["in_step"] for it in everybody), "all are in step", 120)
    counts = {it.name: it.status()["digest_mismatches"] for it in [writer, *readers]}
    return any(counts.values()), f"{writer.held('order') * 10} changes, {len(expiries)} grants, mismatches {counts}"


@case(40)
def a_busy_space_with_grants_and_cutoffs_has_tablets_count_mismatches(rig: Rig) -> Seen:
    return _busy_space(rig, has_old_nodes=False)


@case(40)
def so_it_does_on_nodes_of_the_previous_release(rig: Rig) -> Seen:
    return _busy_space(rig, has_old_nodes=True)
