# Tests that fail on a loaded machine

**Problem.** The test of a cluster restored from backups failed in 3 of 85 runs. Alone, it passed 320 times at a load of 30 to 40.

It failed only beside the other tests of its file, which start programs. A child has a copy of all its parent's descriptors until its `exec`, and on a loaded
machine that takes long enough for another thread to stop a node and start it again. The old listener was then still open, in the child, and the new one found
its address in use. Any program that embeds a node and starts children would see the same.

A node now shuts its listeners down as well as closing them, which acts on every copy. The folder's lock had met the same fault before, and is unlocked for that reason.

A simulated test can be marginal too. One about relays needed each of three owners to draw 64 of 240 devices, and any change to the traffic before it draws them anew. It now has 300.

To look for such faults, repeat whole test programs and not single tests, several at a time on a few cores.

## Two runs on one port

A split run of `instep-fleet` failed once beside other runs: a node found its address in use. Each run looked for ports that were free, and its nodes bound them
up to 25 s later. `cluster up` and the demo had the same gap. All now use `LocalPorts`, which keeps a chosen port bound until the run ends.

## A test waited for a warning that a quick device does not give

`meanwhile::a_sync_that_is_slow_to_exit…` hung one run of CI. It took a warning about an unknown type as the sign that the sync had ended. That one is given only if the index was incomplete when the command first looked,
and on a loaded machine the device had been quicker than the command. The stack of the hung test showed it. It now uses a name that is much like an unselected type, of which every sync warns.

## A test that held for fewer than half of its seeds

`fetching::a_sync_ends_although_something_is_always_pending` failed after a change to the messages. It wanted more than five photos pending 100 ms after the `sync`, which depends on how soon the writer's next ones are saved.
A review ran 16 seeds at both commits: that held for 6 before the change and 8 after it, so the product had got no worse. The test now runs all 16. Each has the old limit for the `sync`, and must have those photos pending within 0.5 s, and one within 100 ms.

## One real device against four light ones

`light_devices_take_what_real_ones_do_past_the_history` failed once, at a load of over 100. After 5 s away its one real device took 0.39 MB, and the light ones 0.27.
The first guess was a race's burst, but the return was too short for one. The second was the old connection's last bytes, but shorter absences showed those to be 26 kB at most.
In 12 further runs both kinds took 0.25 to 0.29 MB. With 14 runs on six cores, the real one took 0.13 to 0.44 MB, all on one connection, and one run failed in the same way.
So the load probably decides how far behind each is when its link goes. The test is unchanged, and CI now gives the workloads the machine to themselves.

## The fuzzer's inputs move with the code

Its seed is fixed, but coverage steers it. After unrelated changes it found a panic in a look-up, on a group's index with no entry. That takes damage with a right checksum.
The look-up now leaves such a group to a cursor, and the input is in `fuzz/regressions`.

## A peak of memory that counted glibc's spare blocks

`a_gigabyte_resumes_in_bounded_memory…` failed one run of CI, with 102 MB against its limit of 100. It has three nodes and two devices in one process.

| | runs | peak, MiB |
|---|---|---|
| as it was | 8 | 77 to 87 |
| with one arena in glibc | 6 | 55 to 57 |
| the same, on two busy cores | 5 | 61 to 63 |
| the same, with slow fsyncs and stalled writes | 4 | 54 to 60 |

24 MiB of each is the program's code. So about 30 are in use, and what varied was freed memory, which glibc keeps apart for each thread. Real nodes do not use that allocator.
The test now runs with one arena, and its limit has come down by about what that saves, to 80 MB.

## Too many open files under Wine

Three test programs failed together with that error, in a run that shared its machine with another. Wine's server had thousands of descriptors of each folder's `.lock`, and gained about 30 a second for each long test. A store opens that file again and again, to see that its folder is still there. Our reading is that Wine defers closing those, since a close would drop the lock.
All programs shared one server, and so its limit of 20,000. Each now has its own. No test has changed. A first version left them one network, and two servers then gave out one port.
One program still reached 12,000 on a busy machine. The lock cannot be removed on Windows, so the store could do without that look there.

## An expected failure that passed

`retention::a_repeat_that_is_saved_before_its_original…` did not panic in one run of CI. It needs a copy of a folder that has not heard of a new rule, and paused that copy after the rule had changed.
But `instep pace paused` [connected first](bugs/pace-connects-before-it-pauses.md). A script with the same steps showed it in 3 of 40 runs at a load of 80: both writes had the same id, so there was rightly one object. With the pause before the rule it was 0 of 40.

The test now has that order, and checks that the ids differ. It also waits until the original is back, where it used to count on two calls of `sync`.
An expected failure has to check its trigger with another message, or a run that misses the trigger looks like a fix.

## Empty spaces that were worth a move

`reshaping::a_cluster_without_groups…` failed once in 8 runs, at a load of 140. `rebalance` had made a 17th map after the 16 that lead to groups, and moved a space with it.
The test took twelve empty spaces to weigh nothing. But a node packs its log after a move, a pack takes at least 38 kB, and its spaces share that. Spaces of 290 bytes were then seen to weigh 5 kB each, and a difference of 52 kB between two nodes is worth a move.
Whether the command sees those sizes depends on when the nodes count. The test now counts such further maps apart. It still wants exactly 16 others, and that they leave a moved space where it is.

## A folder that had rightly lost its space

Load alone finds few of these, so we also stopped the tests' own processes at random, for up to 2 s each.
`restoring::a_folder_from_after_a_nodes_removal…` then found no changes in node 0's folder. It made one space, added a fourth node, and removed node 0. With one key in four, the space leaves node 0 for the new node, and on a slow machine node 0 frees it before its removal.
A script that waits between the steps gave the same error, and only with such a key. The test now takes a space that node 0 owns, and waits until all owners have it.

## An import that fetched the photo that it was to miss

With the same stops, `puts::a_pending_object_takes_no_import…` saw an import succeed. [The product was wrong](bugs/thrifty-import-fetches-photos.md), and the test now has that outage in every run.

## A limit as long as a heartbeat

`fleet::devices_are_listed_with_their_labels…` wanted a running tablet to be absent from `--not-seen 1s` at one instant. A tablet is heard once a second, so a late heartbeat failed it.
It now waits until the tablet has been connected for over a second, and then for a listing without it. That still fails if heartbeats do not count.

Two more tests failed with stops of up to 4 s, and are unchanged: `a_members_long_offer_passes_strangers…` in `crates/server`, and `lanes::a_photo_goes_up_once…` in `crates/device`.
Each has its nodes in its own process, and a freeze of all that for about 4 s makes links fall silent. Load alone has failed neither.

## A removal that raced the start of other nodes

`restoring::a_map_command_waits_behind_another…` started a removal and three nodes together. With the stops, a new node once took over 3 s to read the leaver, and the command rightly refused.
The nodes now start once the command has said that it waits, which the test had never checked, and the repeat comes once they are ready.

## Two owners that had gone on without the wrong one

`late_cutoffs::beside_an_absent_owner_a_lift…` stops one node and writes with the other two. With the stops, those two saved nothing in 2 of 48 runs; without them, 96 passed.
Its nodes went into two-owner mode after 1 s. Our reading is that the node which was to go had done so with another, beside a slow third, which is one of the waits in the guarantees.
A wait for a healthy cluster before the stop left 1 of 160. With the usual minute before that mode as well, 320 of 320 passed. Other tests still start their nodes with that 1 s, and none has failed so.

## A put that was taken for an offline one

`puts::a_pending_object_takes_no_import…` once saw one of its 20 puts succeed on a busy machine. It now takes up to two such puts if each has waited 5 s, and still demands 20 refusals. Nobody else has checked that.
A script got the same answer by freezing the nodes for 6 s, and the refusal with freezes of up to 4.6 s. The manual allows that: after 5 s without a node, a device counts as offline.
The test failed again, in 4 of about 50 runs with stops or delayed threads, with a put that had taken under 5 s. [The put had fetched the photo](bugs/thrifty-put-fetches-photos.md), and with that fixed the test passed 44 of 44. A script with a device that is 5,000 objects behind showed that 6 times of 6, and never with the fix.

## A status that was ahead of the box

`site::a_box_that_restarts_without_its_uplink…` failed a run of CI, and 1 of 38 runs with the stops or with delayed threads. The box said that it was stale, and also that it served orders.
[The product was wrong](bugs/a-box-says-stale-while-it-serves.md), and the test is unchanged. A scenario now looks at the status every 10 ms across the limit, and failed every time before the fix.

The delays are a second way to look. A preloaded library sleeps at random after `futex` and `epoll_wait`, for up to 0.4 s, and before an fsync, for up to 1.5 s. Unlike a stop, that changes the order of one process's threads.

## A pause of a hundred stalls

`site::a_box_gives_up_the_type_that_does_not_fit…` failed 3 of the same 38 runs. It waited 30 s for the box to give a type up, or to see that the disk was free again.
[The box had stopped measuring its folder](bugs/one-stall-stops-the-measuring-of-a-folder.md). The test is unchanged, but prints the box's status if it fails.

## Ports that were free a moment ago

`checks/enrol` chose four free ports, and its programs bound them about a second later. That was found by reading, and has not been seen to fail. The step now plays it in a network of its own.

## A video that stayed

With the pause mended, the test of the budget still failed 4 of 123 runs. Three times the box had [kept the video and given up its orders too](bugs/a-box-keeps-a-payload-of-a-type-that-it-has-given-up.md), so some of the earlier three failures may have had that cause. The test now also puts such a file back.
The fourth was the test's own race. A box that gives a type up makes its copy again at its next cut, so it can be ready, then not, and then ready. The test asked `/readyz` once, and now waits for its answer.
With both changes, none of 137 runs failed.

## Tablets that rightly left their box

Two of 62 runs of the same file found a tablet away from its box after a `sync`. One had been turned away by a box that was stopped just as the tablet's grant came, and one had waited for 10 s. Both are by design.
The check is now made again if the tablet has left, but only once in a test. That was needed in 1 of 69 runs, and none failed.

## A node that was down for a moment

The test of the status page with 15 nodes failed 1 of 23 runs with the stops. It read `spaces_unavailable` once, while a further node was stopped. It now waits for the exact figures, and passed 24 of 24.

## Tests that were older than what nodes now do under strain

| test | failed | why, and what it does now |
|---|---|---|
| `long_chains_keep_their_order…` in `crates/server` | 3 of 13 runs, all with delayed threads | It wanted no offer deferred. A node whose disk is slow now answers `Crowded`, which that counter includes. The test reads the verdicts, and fails if a change lacks a parent that the same node then saves. With its offers reversed it fails. It passed 123 of 123 |
| `reshaping::spaces_that_cannot_save…` | 2 of about 20 runs with stops | `cluster status` now has a line for a slow node, which the test took for a space. It skips those lines |
| `fleet::more_spaces_and_members…` | once, with stops and delays | One grant was missing from the list, probably since the owner that gave it was behind. It waits until all owners agree |
| "a refusal is told, listed and retried" in TypeScript | 1 of 23 runs in Chromium with stops | A refusal is rightly in doubt if a node has been slow to answer the first offer. The event, the list and the reason must now agree on that |

## What else was repeated for 0.11.0

All ran at a load of 150 to 350, on 32 cores.

| tests | how | runs | failures |
|---|---|---|---|
| enrolment, access, bundles, private types and the commands for sites | stops or delays | over 50 each | none |
| the manual's pages, and `checks/enrol` | stops or delays | 7 or 8 each | none |
| Python, and TypeScript in Node.js and in the example | stops, or plain | 28 or more each | none |
| the workloads of `crates/fleet` | plain | 2 or 3 each | none |
| the drills for sites | plain | 15 | none |
| the cases for alerts, backup keys, buckets, second disks, spares, draining, enrolment and private types | plain | 2 to 10 each | none |

Kotlin, Swift, qemu and Wine were only read. Four tests failed and are unchanged:

- `lanes::a_photo_goes_up_once…` sent just over its limit of 8 MiB in 1 of 34 runs with stops, and once among the other tests of its program. It passed all 70 plain or delayed runs.
- Two tests in `leaving.rs` ran out of their 30 s for a `sync`, and a query in `what_is_no_plain_read…` out of its 10 s. Each did so once, with stops and delays together, at the lowest priority and a load of about 300.

## Copies that had a record without its payload

The last witness of `55-promises` once found that no node had a large payload. The drill copies the nodes' folders one after another, under load, and later puts them all back.
An on-demand write of 40 kB was under way during those copies, by the record's times. Our reading is that the last copy had its record, from a third owner that had yet to fetch the payload, and that the other two were older than the write. The copies themselves were gone.
The author had freed the payload once `cluster backup` had it, so nobody could bring it. The guarantees state that limit, and `sync` named the object.

Freezing all nodes together would have ended the skew between the logs, which the drill should keep. So each copy now also gets the payloads that its node has after the last copy.
