# The journal

Each entry has a problem, the options that were tried with their numbers, and the wrong guesses. An entry tells of its own time, and [the manual](../docs/README.md) of today's product.
[bugs/](bugs) has a short file for each bug, named for its symptom.

## Start here

- [Prior art: what carries over, and where it stops](prior-art.md)
- [Where the time goes](where-the-time-goes.md)
- [Larkspur and a returning shift, at full size](full-size.md)
- [The changes of format and protocol in 0.11.0](formats-of-0.11.0.md)
- [Saving apart from the cluster: what no protocol can stop](what-no-protocol-can-stop.md)
- [Known issues that became limits](limits-of-0.11.0.md)

## Depots and crowds

- [What a site's box is made of](site-box.md)
- [Fifty boxes, and nine thousand subscriptions](boxes-and-subscriptions.md)
- [Signed cuts: taking a space from a box that may be stolen](signed-cuts.md)
- [How a tablet proves what a box sends](proving-what-a-box-sends.md)
- [When a tablet leaves a box](leaving-a-box.md)
- [The order of returns at a box](order-of-returns.md)
- [Turns to upload](turns-to-upload.md)
- [Sharing the uplink](sharing-the-uplink.md)
- [Yielding to delay](yielding-to-delay.md)
- [Holding backlogs back](admission.md)
- [One estimator for each link](one-estimator.md)
- [Slow saves during a crowd](saves-in-a-crowd.md)
- [Where the slowest returns of the main job lose their time](slowest-of-a-crowd.md)
- [Why returns were slow in Larkspur](slow-returns.md)
- [The processor in the crowd: the runner and the tablets](crowd-cpu.md)

## Bringing a device into step

- [The feed: a compacted history in place of spans](feed.md)
- [The catch-up: a fixed cut, brief names and compression](catch-up.md)
- [The feed's bytes: codebooks and shorter names](bytes.md)
- [A tablet's catch-up, and runs of heads](runs-of-heads.md)
- [Heads for any cursor, and joins](heads-for-any-cursor.md)
- [Content for any cursor](old-content.md)
- [A return after a restart cost 29 bytes more for each change](hints-in-a-rebuilt-history.md)
- [Comparing without a cursor](comparison.md)
- [A digest in every beat](digest-in-every-beat.md)
- [What new heads cover](what-new-heads-cover.md)
- [Fetching an object ahead of the feed](fetching-ahead.md)
- [What packing costs a widening](widening-from-packs.md)
- [Rings: tablets in step, off the serving thread](ring.md)
- [Serving devices on a thread of their own](serving-thread.md)
- [One thread for quiet connections](quiet-connections.md)
- [Serving a hot space from more than three nodes](relays.md)
- [Relays as a pool](relay-pool.md)
- [Links for relays](links-for-relays.md)
- [Speed decides where a tablet goes](steering.md)

## Links

- [Transport and operator's files](transport.md)
- [Thin and long links](links.md)
- [The main job over real packets](packets.md)
- [Going on after a cut](going-on-after-a-cut.md)
- [How much of a large payload to ask for at once](payload-window.md)
- [A device's pace](pace.md)
- [Protocols that a later release can extend](extensible-protocols.md)

## Saving on nodes

- [Saving on two of three owners](replication.md)
- [The start rule](start-rule.md)
- [A model of the start rule](start-rule-model.md)
- [One pure core for voting, and the waits that it ended](voting-core.md)
- [Writing the ledger in a job, and holding the outputs](holding-outputs.md)
- [Saving a batch whole](batches.md)
- [Long batches and lagging links](long-batches-and-lagging-links.md)
- [When a large payload counts as saved, and when a node may go on without one](payloads-and-saving.md)
- [Keeping the payload of a change that only one owner has logged](deposits.md)
- [Refusing a write that an absent owner may have logged](intents.md)
- [Only the device can know that a refusal is final](refusals-in-doubt.md)
- [Claims to names](claims-to-names.md)
- [The limit on types](limit-on-types.md)
- [Stalls in saving](stalls.md)
- [What a change costs a node](write-path.md)
- [Saving on more than one core](saving-on-cores.md)
- [Saving small spaces on long ticks](ticks.md)
- [What a saved change costs at a steady rate](wake-ups.md)
- [What runs on a node's core thread](core-thread.md)
- [Driving a node: keeping saves quick while devices read](node-driver.md)
- [Giving the node's state owners](node-parts.md)
- [One program, two allocators](allocator.md)

## Changing and mending a cluster

- [Changing the map](changing-the-map.md)
- [Local changes of map](local-changes-of-map.md)
- [Making the table of groups](placement-table.md)
- [The operator's changes of a cluster](reshaping.md)
- [A repair that acts, and alerts that page only for a person](repair-that-acts.md)
- [Copying a space](copying.md)
- [An owner that is far behind](far-behind.md)
- [A hundred nodes: one review for many events](a-hundred-nodes.md)
- [Seeing the fleet](seeing-the-fleet.md)
- [Reports from devices](reports-from-devices.md)

## Disks

- [The head store](head-store.md)
- [Segments and packs](packs.md)
- [Compaction: finding dead bytes, and keeping room to free them](compaction.md)
- [Healing half-written pairs](healing.md)
- [Streams that pass a damaged record](holes.md)
- [Setting a damaged log apart](setting-apart.md)
- [Files that lose their names, and failures that lose their files](lost-files.md)
- [Full disks, hung disks and a cluster that cannot save](dead-ends.md)
- [Reading a folder without writing to it](reading-without-writing.md)
- [Long histories and many heads](long-histories.md)
- [Large values, many heads and many pins](large-objects.md)

## The device

- [The replica's parts](replica-parts.md)
- [The outbox](outbox.md)
- [One state for each batch on its way](one-state-for-each-batch.md)
- [Where a device keeps its unsaved writes](second-copies.md)
- [How a backlog leaves a full disk](room-for-a-backlog.md)
- [What a call is told when its fsync fails](unconfirmed-calls.md)
- [Applying frames under one lock](applying-frames.md)
- [A busy writer on a crowded machine](busy-writer.md)
- [A tablet's disk, flash and CPU](tablet-store.md)
- [What the headline space costs a tablet](tablet-costs.md)
- [What limits a tablet's CPU and flash](tablet-limits.md)
- [A tablet on Wi-Fi](tablets-on-wi-fi.md)
- [On-demand types](on-demand-types.md)

## Apps

- [Driving the replica from a blocking library](device-driver.md)
- [One set of calls for every host](calls-as-futures.md)
- [Bindings for Kotlin, Swift and Python](bindings.md)
- [A device for JavaScript](browser.md)
- [Other platforms](platforms.md)
- [How commands reach a device, and how files become objects](device-commands.md)
- [What an app's operations cost](app-operations.md)
- [Conflicts, keys and the cursor of changed objects](what-an-app-reads.md)
- [One feed of changes for all spaces](one-feed-for-all-spaces.md)
- [SQL tables on a device](sql-tables.md)
- [Checksums for the tables' file](checked-tables.md)
- [One value everywhere](exact-values.md)
- [Named objects](named-objects.md)
- [Which puts show as conflicts](puts-and-conflicts.md)
- [A repeated write is the same object](repeated-writes.md)
- [How an import knows what it has brought back](bringing-objects-back.md)
- [Showing unsaved work to colleagues](bundles.md)

## Access

- [Which membership edit wins](membership.md)
- [Rights by type](rights-by-type.md)
- [Private types](private-types.md)
- [Enrolment by signing in](enrolment.md)

## Backups, restores and deletion

- [Backups, and restoring from outside](backups.md)
- [A backup that follows the cluster](a-backup-that-follows.md)
- [Backups in a bucket](backups-in-a-bucket.md)
- [The journal goes into the backup](journal-in-the-backup.md)
- [A backup is pruned only on proof](pruning-on-proof.md)
- [Restoring a cluster](restoring.md)
- [Backups that come after the opening](late-backups.md)
- [A device's folder as the source of a restore](devices-folder-as-a-source.md)
- [Taking back the saved work of revoked authors, and of nobody else](revoked-authors-work.md)
- [Telling an older folder from one that has gone on without a deletion](dating-by-logs.md)
- [Deletions: their formats, and the rule for what is dead](deletions.md)
- [Erasure](erasure.md)
- [Retention](retention.md)
- [Cutoffs that come late](late-cutoffs.md)

## How it is tested

- [The simulator](simulator.md)
- [Seeds that mix all features, and narrower excuses](mixed-seeds.md)
- [Shared links and a lying box in the simulator](a-lying-box.md)
- [How the workload runner knows that a run was right](workload-runner.md)
- [Light devices that cost what real ones do](honest-light-devices.md)
- [Sites and backlogs in the workload runner](sites-in-the-runner.md)
- [What a run costs, and how `live_ms` is judged](runner-costs.md)
- [One checker in place of three](one-checker.md)
- [Which cases of checks/bugs CI plays](cases-in-ci.md)
- [Tests that fail on a loaded machine](flaky-tests.md)

## Checks of each release

- [Checking the promises from outside, after the restructuring](record-check-after-the-restructuring.md)
- [Recorded requests, before and after the first fixes of 0.10.0](record-check-of-0.10.0.md)
- [The promises of 0.11.0, and the record that was checked against them](record-check-of-0.11.0.md)
- [The record check of 0.9.0](record-check-of-0.9.0.md)
- [Checking returns, groups and the device's new store from outside](record-check-of-returns-and-groups.md)
- [Seeds of 0.10.0](seeds-of-0.10.0.md)
- [Seeds of 0.11.0](seeds-of-0.11.0.md)
- [The last sweep of 0.8.0](seeds-of-0.8.0.md)
- [The last sweeps of 0.9.0](seeds-of-0.9.0.md)
- [Tests that were changed for 0.10.0](changed-tests-0.10.0.md)
- [Tests that 0.11.0 changed or removed](changed-tests-0.11.0.md)
- [A review of the tests that 0.9.0 has changed](changed-tests-0.9.0.md)
- [Planted bugs of 0.10.0](planted-bugs-of-0.10.0.md)
- [Testing what apps and admins call, for 0.11.0](testing-0.11.0-apps-and-grants.md)
- [Testing the backup that follows, the digest in each beat, and what operators are told](testing-0.11.0-backup-digests-and-reports.md)
- [Testing buckets, enrolment and an operator's commands, for 0.11.0](testing-0.11.0-operations.md)
- [Testing what comes back after a disaster](testing-0.11.0-restores.md)
- [Testing sites and bundles before 0.11.0](testing-0.11.0-sites-and-bundles.md)
- [Testing TypeScript, the browser and waits that can be cancelled](testing-0.11.0-typescript-and-waits.md)
- [Testing refusals, keys and fetches from outside](testing-refusals-and-keys.md)
- [Backups, restores and deletion, tried from outside](backups-from-outside.md)
- [Changes of map, checked from outside](changes-of-map-from-outside.md)
- [Full, hung and lost disks in the black-box check](faults-from-outside.md)
- [A newcomer's trial of the manual](a-newcomers-trial.md)

## Measurements of each release

- [The baseline](baseline.md)
- [Timing the main job](main-job.md)
- [What real machines showed](real-machines.md)
- [What breaks first at ten times Larkspur](ten-times-larkspur.md)
- [Coming back in 0.8.0: the baseline](coming-back-in-0.8.0.md)
- [The figures of 0.5.0](figures-0.5.0.md)
- [The main job on the way to 0.6.0](figures-0.6.0.md)
- [The main job at 0.7.0, and what is still in its way](figures-0.7.0.md)
- [The figures of 0.9.0](figures-0.9.0.md)
- [The manual's figures of 0.6.0](performance-0.6.0.md)
- [The page on performance, from 0.7.0 to early 0.9.0](performance-0.8.0.md)
- [The page on performance of 0.9.0](performance-0.9.0.md)
- [Figures from many machines, up to 0.6.0](scale-0.6.0.md)
- [Larkspur with 0.7.0](scale-0.7.0.md)
- [Figures from many machines, of 0.9.0](scale-0.9.0.md)
- [Figures from many machines, before 0.9.0 was finished](scale-before-0.9.0.md)
- [What the fixes of 0.10.0 cost the main job](cost-of-0.10.0.md)
- [What the fixes of 0.11.0 cost the main job](cost-of-0.11.0.md)
- [What the fixes of 0.8.0 cost the main job](cost-of-0.8.0.md)
- [What the restructuring and packing cost the main job](cost-of-the-restructuring.md)
