# A review of the tests that 0.9.0 has changed

A fault test may only be replaced by one as strict. Somebody who wrote none of these changes has read them, and has asked of each whether it is as strict as before, or follows a changed promise. Tightening them showed [one bug](bugs/erasure-pauses-once-for-each-period.md) in the product.

## Weaker without reason, and tightened

| test or check | what had been lost | now |
|---|---|---|
| the simulator's progress check | It skipped thrifty devices, which are promised progress too. Paused ones counted as having waited quietly. | A thrifty one is excused only by a large payload. Paused ones do not count. |
| `sync` and `fetch` as barriers | An object could be missing once a cutoff was merely signed. | The cutoff must be saved, or known to the device. |
| heads never go backwards | Any own change of a revoked device could leave its object. In seed 60 one that had expired was offered again, and refused. | Only if the object is expired, erased or deleted, and the refusal is not final. |
| whole batches | A tree was passed over once its erasure had begun. | The purge must be saved, or shown there. |
| pledges in `sent_facts` | Any later stage on disk switched the check off. | It goes on for the groups that the node still has under its old map. |
| `Stranded` | Most stories had left the default, a cluster with groups. | Only the three in which a space moves back do without. |
| `two_dead_nodes_that_share_no_space…` | the same | A second test has groups. |
| `links_between_groups_rest…` | It went with those links, but also bounded idle traffic and the time to notice a silent node among 48. | Both are back: 48 messages a second, and 3.3 s. |
| `aging::a_long_history…` | One bound for two joins did not show that the second is cheap. | The second has its own. It takes 23 reads. |
| the pin in `sql/tests/replay.rs` | Any erased object could be pinned. | Only one to which that device has written. |
| `no_lost_block…` | The refused list could hold anything more. | It is exactly the two writes. |
| `whenever_the_disk_stops…` | Any other error ended the sweep in silence. | It goes on until the call succeeds. |

Two guesses were wrong. One was that a device must itself know the cutoff of an object that it lacks. In seed 89 a node answered a look-up with "absent" first, which is right once the cutoff is saved. The other was that a purge need not excuse a refusal. But a device keeps a dropped write as a discarded one (seed 1), so that check stays.

## Looser, for a cost that the design has

- A first join of 30,000 changes takes its owner 94,152 reads. The bound was 60,000, and is 120,000.
- Eight cursors cost six scans in `old_heads`, not two. The bound is exactly six.
- A device's stubs may take twice their size, not 1.5 times, since they are [merged once half are outdated](tablet-store.md).
- A join may have 3,000 of 4,000 orders before its index of logs is whole, not 2,000. It has 2,328.

## As strict, or following a changed promise

- **Another set-up, and the same demands:** `new_owners_do_not_serve…`, `access::a_revoked…full_disk` (the device must still wait, and have over 50 writes refused), `budgets`, `damage_to_an_old_commit…`, and the store's tests of damage.
- **Stricter:** `a_new_node_pledges_only…`, `restart_at_the_seal…` (more spaces must save), `rings`, and `full_disk.rs`, whose expected failures now have to pass. The loop of zone seeds runs at least 20, and only ever adds some.
- **Links only between co-owners:** the counts in `groups` and `relays::links` are still exact, and every link to a relay must outlast a change of map.
- **Dead records:** the checks of copies, payloads, packs, backups and restored heads take a deletion for a record only where that node or backup has the deletion. For a backup's parents and batches a saved purge is enough, since the author may have dropped that part.
- **Restores from folders in place of handovers:** `restore_across_maps`, `closures` and `upgrades` demand the same data back. Of `former_nodes`, little more than the list of tests was compared.
- **The runner's checker** lets only a device that starts empty show an earlier preloaded head, and only in order.

## A second review, of the later changes

Again the reviewer wrote none of them. The 14 seeds behind the first seven rows were replayed on 82d05aef with only the checks changed, and all pass. Two real faults, 7117 and 10572, still fail there.

| change | verdict |
|---|---|
| 714c296d, pieces of offers | Stricter, and nothing was lost. The trace of 26982 has pieces for the same place under two batch names. An acknowledgement before the fsync is still caught, in seed 0. |
| f486dce8, discards | As strict: what it no longer forbids, it demands. A retry of what a discard has left is still caught, by the check of copies. |
| 18c1fe48, half-freed trees | **Too loose, and tightened.** It asked the restored node what it was freeing, so a node that wrongly began on a last copy excused itself. Now the freeing must have begun before the folder was copied. See below. |
| 5e830472, forgotten cutoffs | **Too loose, and tightened.** It excused a device on a sound disk too. Now that takes damage, or a disk that has been full. |
| 5d68f66c, an object that goes with its last change | Looser, by the rule that heads already had. The object must be dead, and all its changes the device's own and listed as in doubt. |
| 4191ee14, backups | As strict. The old result hung on the order of ids. |
| 12fceb88, caches | It excuses only bytes that the fault wrote. |
| 9e9fa007 and 094a89c6, convergence and progress | Both were looser, and are reverted in full. One row stays in the guarantees: a device that has been turned away for over 10 minutes hears late of a new grant. |
| 505a9b23, 83f59d30, 48bebd7c | No assertion or limit has changed. Only read. |
| 82312459, c42cb703 | Stricter. Only read. The import's test still goes by the wall clock. |
| 69081dd8 and 5cbdc09d, progress | The first removed an excuse. The second takes a thrifty device's word that its large payload is unsaved, and the promise leaves that case out. Only read. |
| `a_purge_that_comes_in_a_copy…` | As strict. With parity, a sweep removes the records before the story gets to its point. It fails with its planted bug. |
| `a_fetch_gives_no_old_version…` | Stricter. It fails with its planted bug. |
| c8e9e1c5 and 4ca05344, the two tightenings | Stricter: each only adds a condition to an excuse. Only read, by another than their author. |
| b16f186e, `a_full_disk_stops_only_its_node…` | As strict. It still demands one exact verdict, which now names the full disk. Only read. |

The first account of 8269 was that no folder had the parent. Searching the disks before and after the nodes started showed otherwise: one folder had the whole tree when it was put back, with the only copy of three changes, and its node then freed one of them.
That space had been passed on, so no guarantee covers it, but the manual said that such a folder keeps its spaces. It now names the exception.
