# One checker in place of three

**Problem.** `checks/promises`, `checks/reshaping` and `checks/record` each had a rig, a record, a replay of values and a way to tamper.
A new feature had to be taught to three programs, or was checked under only a part of the faults. No fault of the first two ever met names, keys, tables or feeds.

**Options.**

| option | why not, or why |
|---|---|
| Turn each scripted fault into one more random part of `checks/record` | Most of them need an order: a change is saved on two owners, and then one loses it while the other is away. Faults that overlap would lose more than is promised to be survived. |
| Keep the scripts, and only share the rig | It keeps three records and three sets of rules. |
| Scripts become *drills*, which are played in turn beside the apps of `checks/record` | Chosen. There is one rig, one record and one set of rules. |

**Time.** `checks/record` was run by hand, and some of its rules have limits that a busy machine could break. In a run of drills those have the old checkers' limits.

| rule | by hand | in a run of drills |
|---|---|---|
| a call hangs | 45 s | 140 s, since the old ones waited 120 s for a save |
| a command hangs | 90 s | 150 s |
| a device is in step with another digest | 10 s | 60 s, the limit for agreement |
| an event names a change | 15 s | by the end, on one unbroken stream |
| a live query ends | 3 s | not judged. The old ones had no queries |
| a line of the level ERROR | fails the run | only a panic, a missing change or a log given up for no cause does, as before |

**A wrong guess.** The rig's firewall looked like a stand-in for the proxies of `checks/promises`. But it drops only what the dialler sends, so a listener's
frames still arrive, and two nodes that are cut off could have saved a change. `load/drills/wires.py` marks each connection with its dialler, and cuts both ways.

## Rules

A rule is named by its first words. Each has a falsification in `lies.py` or `drill_lies.py`, which `tamper` sees caught.

| old rule | new rules |
|---|---|
| `saved_means_safe` | B1 S2 D8; S1 a write reads back; S2 every payload; D16 named parents; a change has its writer |
| `nothing_is_saved_by_one_node` | one node alone saves; one node alone ends |
| `saving_goes_on_without_one_node` | a write is saved while |
| `waiting_costs_little` | waiting for room |
| `no_write_is_dropped` | S1 S3; W11 E5; W12; W13; only a revoked device |
| `nothing_is_invented` | R11; W3; S14; B5 an object has; each change is one; each head that is shown |
| `values_are_the_merged_patches` | D13; no number is rounded |
| `replicas_converge` | B2 one digest; B2 B3 |
| `revocation_holds` | R2 R7 R8; R2 K6, which now reads lists too |
| `batches_are_whole` | W1 a batch; W1 a sync; a sync ends on all |
| `refused_work_can_be_retried` | the refused list is in; the refused list describes; a retry saves |
| `errors_are_the_documented_ones` | bad input; a sound write is not; no internal error; only a device that stops; a device without its folder |
| `events_tell_of_everything` | an unbroken stream names; an unbroken stream tells |
| `held_content_outlives_a_restore` | held content outlives |
| `stores_verify` | a store verifies |
| `no_tree_is_partial` | B3 D41; B9; B3 a present; B3 heads cover; a history reaches; a held change can |
| `states_follow_the_selection` | B4 D4; D7 D35; what is not wanted |
| `forbidden_writes_are_refused` | B5 writes to; D31; R4; a write without the right |
| `heads_never_go_backwards` | D9 |
| `own_writes_are_always_shown` | a device shows its own |
| `sync_is_a_barrier` | D10 after sync a device; after sync the selected |
| `an_edit_follows_what_was_held` | D16 named parents; an edit follows the live |
| `a_starter_waits_and_says_for_whom` | a starter waits; the status names |
| `no_loss_is_accepted_unasked` | no loss is accepted; an accepted loss |
| `a_restored_cluster_stays_closed` | a restored cluster lets; no space opens |
| `a_backup_outlives_the_cluster` | a backup has all; a backup has nothing; a rebuild undoes |
| `a_deleted_space_is_gone` | nothing is left of a deleted; the tablet of a deleted |
| `an_erased_object_is_gone` | nothing is left of an erased; an erasure takes |
| a process exits by itself, or does not exit without its folder | no crash; a node without its folder |
| a node logs a missing change, or gives up an unharmed log | no owner lacks |
| two lost owners close their spaces; witnesses can read all after that, and after damage | the loss of two; two lost owners; a device mends |
| no fault met a relay | some fault has met |
| a wait runs out, or a command fails that has no reason to | the run ends there, and "the load has run to its end" is broken |
| reshaping: each write is saved; a second tablet has it after `sync`; no tablet goes backwards | a write is saved while; D10 after sync a device; D13; D9 |
| reshaping: a new tablet has just what was saved, and all digests agree | B1 S2 D8; R11; S1 a write reads back; B2 one digest |
| reshaping: a revoked tablet's write is refused, and it gets no later one | a write without the right; R2 K6 |
| reshaping: what each drill expected | the rules of `rules/reshaping.py`, one for each |

## Faults and drills

Each keeps its name, as a function in `load/drills`, unless the row gives another.

| old place | faults | new place |
|---|---|---|
| `faults.py` | `kill`, `pause`, `cut_off`, `cut_at_random`, `lose_quorum`, `wipe`, `rewind`, `rewind_unannounced`, `restart_all`, `lose_machine`, `kill_devices`, `kill_watcher`, `revoke`, `resize`, `replace` | `outages.py` |
| `starts.py` | `hide_saved_change`, `flip_last_record`, `hide_revocation`, `ravage_node`, `wipe_in_turn` | `old_disks.py` |
| `starts.py` | `stop_beside_dead_node`, `stop_beside_silent_node`, `recall_from_starter`, `outlive_dead_node` | `dead_nodes.py` |
| `refills.py` | `scar_running_node`, `scar_beside_dead_node`, `scar_while_resizing`, `salvage_only_copy`, `scar_before_upgrade`, `cut_copy` | `refills.py` |
| `dead_ends.py` | `fill_disk`, `fill_all_disks`, `fill_pledged_disk`, `upload_too_much`, `widen_past_disk` | `full_disks.py` |
| `dead_ends.py` | `hang_disk`, `hang_after_start`, `hang_two_disks`, `remove_folder`, `remove_device_folder`, `leave_logs_unread` | `lost_disks.py` |
| `writes.py` | `interrupt_batch`, `sync_beside_batches`, `write_many_types`, `flap_thin_link`, `retry_refused`, `join_many_heads` | `hard_writes.py` |
| `deleting.py` | `delete_space`, `erase_objects` | `deleting.py` |
| `relaying.py` | `hit_relays`, `hit_owners` | `relays.py` |
| `deck.py` | the upgrade | `upgrade_at_once` in `upgrades.py`. `upgrade_in_turn` is new |
| `deck.py` | the opening, and faults dealt at random | `opening`, `any_gentle` and `any_drill` in `catalogue.py` |
| `scenario.py`, `backups.py` | killed backups, two lost owners, damage, the restore, the accepted loss, the rebuild | `aftermath.py` |
| `load.py` | bad input, long numbers, the command line, the flood | `clerk.py` |
| `load.py` | a device that may only read | `write_as_a_reader` in `outages.py` |
| reshaping's `drills.py` | all nine | `reshaping.py` |
| reshaping's `storm.py` | all eleven faults, the revoked guests and the tablet that sleeps | `map_storm.py`, `map_changes.py` |
| reshaping's `load.py`, `recording.py` | the writers and readers of many spaces | `depots.py` |

## What is not as it was

- Drills need root, like the rest of the rig. The old checkers did not, apart from a mount namespace for small disks.
- Every run has its folders in memory. Only the runs with small disks did.
- The old runs falsified their own record. Now CI falsifies stored ones, so that no lie can go untold by chance.
- Plain runs have one space with apps and one depot, where they had two spaces with users.
- `any_drill` leaves out the two `slow` drills, and deals each other one equally often. A storm always deals all its faults.

## Cost

One run of each, on a busy machine with a dev build. The plain run took 166 s before and takes 102 s, and the operator's drills on nine nodes 105 s and 122 s.
The Python has shrunk by only about 600 lines, since most of the old code was the faults' scripts and their rules, which all had to stay.

The first runs found [one bug](bugs/a-live-query-blames-the-device-when-its-space-is-left.md), since the old users never left a space or made a query.
