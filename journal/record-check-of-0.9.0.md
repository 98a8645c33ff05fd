# The record check of 0.9.0

A model that wrote none of the code listed the promises, recorded requests and answers on real processes under faults, and checked the record against them. It found no breach.
The machine was overloaded, so nothing here measures speed.

## The promises, and what checks each

The first five are the project's original ones, and the rest are from [the guarantees](../docs/reference/guarantees.md) and the manual. The rules are those of `checks/promises`, [now a part of `checks/record`](one-checker.md).
"Script" is a separate test on the same rig, which is not in the project. The last column is what neither checks; the guarantees name the simulator's and the crates' tests.

| promise | checked by | not checked here |
|---|---|---|
| saved means safe | `saved_means_safe`, `nothing_is_saved_by_one_node` | power cuts, failed write-backs |
| digests agree in 60 s | `replicas_converge` | large spaces, thin links |
| no partial tree | `no_tree_is_partial` | |
| nothing is silently missing | `states_follow_the_selection` | a crowd that widens |
| verified roots; unselected writes are refused | `forbidden_writes_are_refused`, `nothing_is_invented` | a node that lies |
| an old disk hides nothing | `sync_is_a_barrier`, `a_starter_waits_and_says_for_whom` | |
| a batch is whole | `batches_are_whole`; script | over 10,000 writes |
| an edit wins over what was held | `an_edit_follows_what_was_held`, `values_are_the_merged_patches` | |
| reads are whole, and changes are told | `events_tell_of_everything` | `changed`, that a conflict shows, pages of a moving history |
| only saved changes, never backwards | `heads_never_go_backwards`, `own_writes_are_always_shown`, `nothing_is_saved_by_one_node` | |
| `sync` is a barrier | `sync_is_a_barrier` | the thrifty pace |
| `fetch`, on-demand types | script alone | fetching an object that is held |
| no local write is dropped | `no_write_is_dropped`, `refused_work_can_be_retried`; script | |
| a final refusal is right | `no_write_is_dropped`; script | a failed fsync of the list |
| revocation holds | `revocation_holds`; script | noticing a new grant without a `sync` |
| rights by type; a saved name is taken | script alone | puts by full writers |
| a keyed write is safe to repeat | script alone | keys of 0.8.0, wrong clocks |
| queries see what the device has | script alone | search, live lists, unsaved rows |
| retention | script alone | writes to expired objects, freed disk space |
| erasure; deleting a space | `an_erased_object_is_gone`, `a_deleted_space_is_gone`; script | |
| backup and restore | `a_backup_outlives_the_cluster`, `a_restored_cluster_stays_closed`, `held_content_outlives_a_restore` | `--until`, late backups |
| damage is mended | `stores_verify`, and the audits after damage | half-written stub pairs |
| changes of map, relays | all rules under those faults; `no_loss_is_accepted_unasked` | large clusters |
| one failure barely stalls saving | `saving_goes_on_without_one_node` | the 1.3 s |
| what does not fit holds up nothing | that rule, and `waiting_costs_little` | |
| bulk slows only bulk | nothing | all of it |

## Runs of checks/promises

3eea11bc and 233561f6 differ in one line of the product. The latter was a dev build, and the others were release builds. The faults include the five closing disasters.
Each complete run held all 28 rules, and noticed all 49 falsified records. Every fault but `outlive_dead_node` was played on 3eea11bc.

| commit | seed | mode | entries in the record | faults | breaches |
|---|---|---|---|---|---|
| ba600926 | 9101 | plain | 116,485 | 32 | 0 |
| | 9102 | relays | 48,595 | 15 | 0 |
| | 9103 | from 0.8.0 | 67,271 | 26 | 0 |
| | 9104 | full and hung disks | 68,620 | 22 | 0 |
| 3eea11bc | 9105 | plain | 84,421 | 29 | 0 |
| | 9106 | relays | 13,006 | 9 | not judged |
| | 9107 | relays | 59,425 | 16 | 0 |
| | 9108 | full and hung disks | 67,299 | 22 | 0 |
| | 9109 | from 0.8.0 | 61,158 | 26 | 0 |
| | 9110 | the faults that those had not drawn | 90,751 | 28 | 0 |
| 233561f6 | 9111 | plain, short | 27,099 | 14 | 0 |

9106 stopped on an error of the check. It put a random file that began with `{`, which `put` refuses, as the manual says. That happens in about one run in 128, and 941a5fda mends it.
9102 exited with 1 after its verdict, because the tester was removing files from the folder that it was cleaning up.

## Runs of the script

Three nodes were killed, singly and together, paused and wiped. Meanwhile roles ended and came back under writes, and devices were killed or put back from copies.

| commit | seeds | requests | kills of nodes | kills of devices | folders put back | breaches |
|---|---|---|---|---|---|---|
| ba600926 | 2, 3 | 72,796 | 107 | 400 | 92 | 0 |
| 3eea11bc | 4, 5 | 126,589 | 137 | 746 | 165 | 0 |
| 233561f6 | 6 | 14,440 | 36 | 113 | 29 | 0 |

- None of 4,442 final refusals was saved before its retry, and all were after it.
- 12,452 repeats of keyed writes made no second object, and those from copied folders undid no edit.
- 802 objects were erased under queued or refused writes. None could be read afterwards, the rest of each batch was saved, and no file had their bytes 12 s after the last fault.
- Each of 758 races for a name had one winner. None of 456 objects expired early or came back.

On a build from before the last fixes, the script found [the write that outlasts an erased head](bugs/own-write-outlasts-an-erased-head.md) within 5 s.
It also objected that a restored folder took a forgotten key with another payload for new. The manual says that it does, so the script now allows that for such keys alone.

Five of 758 fetches answered `not_held`, since no node could be asked. At least one did so with all nodes ready again. In a direct test that lasted up to 0.3 s after an outage of 2 s, and 3 s after one of 15 s.
So `fetch` seems not to cut short the pause between dials. None gave `not_found`.

## The main job

`instep-fleet` ran `targets/scaled.toml` once on ba600926, cut down to 50,000 objects, 1,000 changes a second and 100 returning tablets, 8 of them real. A node was killed during the return.
It saved 95,052 writes, settled in 0.7 s, and reported no broken promise.
