"""The names that `--drills` takes."""

import time
from collections.abc import Callable

from load.drills import (
    dead_nodes,
    deleting,
    full_disks,
    hard_writes,
    lost_disks,
    map_storm,
    old_disks,
    outages,
    privacy,
    refills,
    relays,
    reshaping,
    sites,
    upgrades,
)
from load.drills.stage import Stage
from waits import say

Drill = Callable[[Stage], None]

# These give most rules something to judge.
OPENING: list[Drill] = [
    outages.revoke,
    outages.write_as_a_reader,
    outages.lose_quorum,
    outages.lose_machine,
    outages.kill_watcher,
    old_disks.flip_last_record,
    hard_writes.interrupt_batch,
    hard_writes.retry_refused,
    deleting.delete_space,
    deleting.erase_objects,
]
# Every release since 0.8.0 withstands these.
GENTLE: list[Drill] = [
    outages.kill,
    outages.pause,
    outages.cut_off,
    outages.cut_at_random,
    outages.revoke,
    outages.rewind,
    outages.restart_all,
    outages.kill_devices,
    outages.resize,
]
DISKS: list[Drill] = [
    full_disks.fill_disk,
    full_disks.fill_all_disks,
    full_disks.fill_pledged_disk,
    full_disks.upload_too_much,
    full_disks.widen_past_disk,
    lost_disks.hang_disk,
    lost_disks.hang_after_start,
    lost_disks.hang_two_disks,
]
HARSH: list[Drill] = [
    outages.wipe,
    outages.rewind_unannounced,
    outages.replace,
    old_disks.hide_saved_change,
    old_disks.hide_revocation,
    old_disks.wipe_in_turn,
    old_disks.ravage_node,
    dead_nodes.stop_beside_dead_node,
    dead_nodes.stop_beside_silent_node,
    dead_nodes.recall_from_starter,
    refills.scar_beside_dead_node,
    refills.scar_while_resizing,
    refills.salvage_only_copy,
    refills.cut_copy,
    hard_writes.sync_beside_batches,
    hard_writes.join_many_heads,
    hard_writes.flap_thin_link,
    hard_writes.write_many_types,
    lost_disks.remove_folder,
    lost_disks.remove_device_folder,
    lost_disks.leave_logs_unread,
]
SLOW: list[Drill] = [refills.scar_running_node, dead_nodes.outlive_dead_node]
RELAYS: list[Drill] = [relays.hit_relays, relays.hit_owners]


def perform(stage: Stage, drill: Drill) -> None:
    say(drill.__name__)
    with stage.span("drill", name=drill.__name__):
        drill(stage)
        stage.cluster.await_ready()
    stage.linger(0.5)


def _deal(stage: Stage, drills: list[Drill]) -> None:
    """Begins them in a random order for `--seconds`."""
    end, deck = time.monotonic() + stage.world.options.seconds, list[Drill]()
    while time.monotonic() < end:
        deck = deck or stage.dice.sample(drills, len(drills))
        perform(stage, deck.pop())


def any_gentle(stage: Stage) -> None:
    _deal(stage, GENTLE)


def any_drill(stage: Stage) -> None:
    _deal(stage, OPENING + GENTLE + DISKS + HARSH + (RELAYS if "relays" in stage.world.parts else []))


SUITES: dict[str, list[Drill]] = {"opening": OPENING, "gentle": GENTLE, "disks": DISKS, "harsh": HARSH, "slow": SLOW}
SUITES |= {"relays": RELAYS, "reshaping": list(reshaping.DRILLS), "sites": [*sites.DRILLS, privacy.change_readers]}
SINGLES: list[Drill] = [any_gentle, any_drill, map_storm.map_storm, refills.scar_before_upgrade]
SINGLES += [upgrades.upgrade_at_once, upgrades.upgrade_in_turn]
BY_NAME = SUITES | {drill.__name__: [drill] for drills in (SINGLES, *SUITES.values()) for drill in drills}
