# Tests that were changed for 0.10.0

A fault test is replaced only by one as strict. Models that had written none of a change judged it, mostly by reading, and by playing the cases on 0.9.0.

| test | change | verdict |
|---|---|---|
| `returning_owner_deletes_all…` | waits for the cutoff behind the new seal, and accepts exit 1 | as strict; it fails on 0.9.0 |
| `…longer_keep_had_spared` | counted the old objects as lost only after exit 0 | **weaker.** The strict form is back as `…although_a_longer_keep_is_in_force`, and is expected to fail |
| `object_expires_just_after_its_edit…` | 0.2 s between nodes, since the run no longer waits for a paused one | as strict; it fails on 0.9.0 |
| `interrupted_space_delete…` | allows the late deletion if no write was confirmed, and it is shown and journalled | sound; it fails on 0.9.0 |
| `revoked_admin_lets_a_device_in…` | none; it passes because the command now fails | the late grant has a case of its own, expected to fail |
| `…mistaken_expiry_was_undone`, `tablet_brings_back_the_mistaken_rule…` | end at the refusal of `--until` | their triggers no longer happen |
| three cases of pruning | `--undo-days 0` in place of a false clock, which is now refused | as strict; they fail on 0.9.0 |
| `a_mistaken_expiry_is_undone…` | restores into a separate cluster | **weaker:** another refusal came first. A scenario now covers the undone cutoff |
| `…part_of_an_http_batch_of_puts` | accepts `too_large` | it checks only that the first put was not made |
| three tests of damaged content | flush first, since unflushed content is now mended | as strict |
| `units_for_repair…their_folder` | dropped | the case that reads the units is as strict |
| the runner's check of passing heads | [see its bug](bugs/runner-calls-a-preloaded-head-never-written.md) | the first form was weaker, and was narrowed. Nobody has reviewed the last |
| `the_tablets_of_a_separate_cluster…` | backs the separate cluster up to a new folder | not reviewed |
| the simulator's operator | waited for lost cutoffs before it opened | **weaker,** and undone |
| `a_tablet_without_room_for_a_copy…` | polls each 10 µs, so that the disk is full before wiping begins | as strict, but it no longer meets a disk that fills a little later |
| `pruning_a_deletion_hides_no_damage…` | 22 changes are taken again, not 25 | as strict; all 25 must be there at the end |
| seven planted bugs | point at the lines that have moved | six are alike; the backup's is another bug, in the new guard |
| `names::promises`, and `a_late_first_put…` | a lagging importer's put is a conflict | the first is **weaker,** and was not wrong. That is the cost of showing a put that lost unseen |
| `a_gigabyte_resumes_in_bounded_memory…` | [one arena, and 80 MB](flaky-tests.md) | near enough as strict; 75 MB would match exactly. It no longer measures glibc's arenas |
| `a_crowd_at_a_full_node…` | the crowd's key is first let into a space | as strict; it fails on 0.9.0 |
| the cases after a crash in `cluster expire` | count a loss only if the new rule was in force, or demand the refusal first | sound; the second still fails on 0.9.0 |
| the simulator's operator | opens again while it repeats lost edits | acceptable, but it cannot notice a needless closing in that time |
| `assert_placed` | a former owner's payloads get 5 s to go | sound: the old form demanded the bug |
| `the_late_backup_of_a_node_in_the_map…` | spaces that were passed on and freed need not close | slightly **weaker** than need be, since the node's own list excuses them |
| `full_owner_with_an_unsaved_write…` | checks its set-up when the disks fill | as strict; it fails on 0.9.0 |
| `a_revoked_device_uses_under_1_mb_a_day` | 25 MB | **weaker,** and was not wrong. That is the cost of noticing a grant within 60 s |
| `a_restored_cluster_gets_its_cutoff_back…`; the story of a `fetch` in a burst | turned round; a longer limit | both **weaker,** and undone |
| `old_content::Night` | counts walks from the end of its set-up | as strict |
| `_rebuild_and_restore`, `a_type_that_fails…`, `deleted_data_leaves_the_backup…`, `a_sync_whose_client_has_left…` | follow the fixes in their set-up or probe | not reviewed |
| `a_restore_beside_one_node_of_0_9_0…` | expires once with all owners, before the expiry without one | not reviewed |
| `stranded_edits`, `former_admins`, `work_under_grants…`, `a_revocation_behind…`, `a_tablet_shows_the_objects_of_a_lost_cutoff…` | get their cutoff refused by an edit, since a restart no longer does that | as strict, by reading. The cases do not demand that the cutoff was refused |
| `_add_types_together` | passes the limit beside an absent owner, the only way left | sound, with a little less load |
| `a_restore_that_has_stopped…`, `a_tablet_whose_flush_hangs…`, `a_retry_renews…`, `such_a_photo…` | a real interruption; a power cut; keys; the nodes' time | as strict or stricter, by reading |
| `names::promises` | knows the changes that a device writes by itself | accepted: they excuse no loss |
| `a_finished_import_leaves_named_objects…` | did not demand that its interruption came in time | **weaker,** and undone |
| `a_former_owner_without_a_byte…` | demands that the payloads stay until there is room | had lost its check that the records go, which is back |
| `a_long_history_is_joined…` | allows reads for runs that were newly made | looser, and accepted; tightened since |
| `a_cluster_is_not_opened_with_a_key_that_was_replaced` | no longer waits for the replaced node to recover | as strict on its subject |
| the two tests of opening beside a hung fsync and a damaged inode | a case with real processes, and a test of every file | fair |
| the simulator's "silently missing" | an object that a tablet never had may be absent once its cutoff is saved | the old check was wrong. The new one also counted a cutoff that a restore had lost, and no longer does |
| the simulator's narrower excuses | [see there](mixed-seeds.md) | much stricter. Three things that had become wider were narrowed again |
| the rule for expired cursors in `checks/record` | damage is a cause at any later time | the old rule was wrong. The new one was too wide, and now excuses one cursor for each damage |
| `an_erased_object_stays_in_a_spare_that_once_failed_to_open` | traces only the thread that opens the store, so that still just one call fails | read by one who did not write it: its check and its demand for that failure are the same |
| `a_former_owner_that_was_away…` | keeps its copy with two owners cut off, and drops it with one | sound: the old form demanded the bug |
| `comes_back_from_a_folder` | drops the rival's cut connections | as strict: the old form passed only through a bug |
| `a_cluster_without_groups…` | counts balancing maps apart | slightly **weaker:** with such maps it does not check the pin at the end |
| `a_folder_from_after_a_nodes_removal…` | uses a space that the node owns | as strict |
| `devices_are_listed_with_their_labels…` | waits for a listing without the tablet | partly **weaker:** rare heartbeats would pass too |
| `a_map_command_waits_behind…` | orders the removal before the nodes' start | as strict, but no longer repeats it while they start |
| `beside_an_absent_owner_a_lift…` | the default delay for two-owner mode | the same assertions. The cause was only inferred, so a stall of the product is not ruled out |
| `abort_lets_open_pass…`, `fill_the_partners_disk`, two planted bugs of the membership and relays | follow the fixes in their set-up | not reviewed |
| the simulator's check of progress (d5022fe6) | a tablet whose disk hangs may wait, if all that it owes may follow lost changes | accepted, by reading: bringing parents back takes a write, and all must still be decided at rest. A little wider than needed: after a restore it also excuses such an edit whose parents survived |
| the simulator's check of a fetch (3a15ee49) | an object may be absent once its space's deletion is saved or on two nodes | sound, by reading: it is the rule for cutoffs, and an object that is shown is checked as before. Like that rule, it does not ask whether a restore has lost the deletion since |
| a node's doubts after a change of map (7e002ac0; the product, and no test) | only a node that has missed a stage, or whose layout was unconfirmed, counts as having slept | sound, by reading: a start and a missed stage set what they did before. Only a party with a space that came as a copy differs. It has missed no stage and keeps its earlier doubts, and a lossy ledger or a suspected loss still names them. Its only test is seed 1077 |
