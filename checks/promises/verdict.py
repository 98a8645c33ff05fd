"""Judges a record against each promise."""

from collections.abc import Callable, Iterator

import operating
import outcomes
import views
from history import History
from record import Entry

Promise = Callable[[History], Iterator[str]]

PROMISES: list[Promise] = [
    outcomes.saved_means_safe,
    outcomes.nothing_is_saved_by_one_node,
    outcomes.saving_goes_on_without_one_node,
    outcomes.waiting_costs_little,
    outcomes.no_write_is_dropped,
    outcomes.nothing_is_invented,
    outcomes.values_are_the_merged_patches,
    outcomes.replicas_converge,
    outcomes.revocation_holds,
    outcomes.batches_are_whole,
    outcomes.refused_work_can_be_retried,
    outcomes.errors_are_the_documented_ones,
    outcomes.events_tell_of_everything,
    outcomes.held_content_outlives_a_restore,
    outcomes.stores_verify,
    views.no_tree_is_partial,
    views.states_follow_the_selection,
    views.forbidden_writes_are_refused,
    views.heads_never_go_backwards,
    views.own_writes_are_always_shown,
    views.sync_is_a_barrier,
    views.an_edit_follows_what_was_held,
    operating.a_starter_waits_and_says_for_whom,
    operating.no_loss_is_accepted_unasked,
    operating.a_restored_cluster_stays_closed,
    operating.a_backup_outlives_the_cluster,
    operating.a_deleted_space_is_gone,
    operating.an_erased_object_is_gone,
]


def spaces(entries: list[Entry]) -> list[str]:
    return sorted({entry.space for entry in entries} - {""})


def judge(entries: list[Entry]) -> bool:
    """Prints a line for each promise, with evidence if it was broken. True if all held."""
    failures = [entry for entry in entries if entry.op == "failure"]
    for failure in failures:
        print(f"BROKEN  a process exited or something never finished: {failure}")
    if any(failure.who == "operator" for failure in failures):
        return False
    histories = {space: History(entries, space) for space in spaces(entries)}
    for space, history in histories.items():
        saved = sum(write.answer["saved"] for write in history.writes.values())
        merges = sum(len(change.parents) > 1 for change in history.changes.values())
        pending = sum(
            e.ok and e.answer["state"] == "pending" and bool(e.answer["held_heads"]) for e in history.of("read")
        )
        print(
            f"{space}: {len(history.entries)} entries, {len(history.trees)} objects, {len(history.writes)} writes "
            f"({saved} answered as saved, {merges} joining heads), {sum(e.ok for e in history.of('sync'))} syncs, "
            f"{pending} reads of partly held objects, "
            f"converged in {sum(e.end - e.start for e in history.of('converge')):.1f} s"
        )
    held = not failures
    for promise in PROMISES:
        found = [f"{space}: {breach}" for space, history in histories.items() for breach in promise(history)]
        print(f"{'BROKEN' if found else 'held':6}  {promise.__name__}" + (f" ({len(found)} times)" if found else ""))
        for breach in found[:3]:
            print(f"        {breach}")
        held &= not found
    return held
