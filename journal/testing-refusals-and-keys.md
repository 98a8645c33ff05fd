# Testing refusals, keys and fetches from outside

A model that wrote none of these parts tested them on real processes, by the manual alone: over HTTP, the command line and Python, with the rig of `checks/bugs`.
The scripts are not in the project. Each ran on the program of its hour, so the early runs do not cover the later changes.

## What it found

| find | how it showed | outcome |
|---|---|---|
| A repeat changed an object's value. The restored folder had received a concurrent edit before it knew the key, so the twin followed that edit and won | 1 of the first 170 random rounds; then 3 of 10 objects in a script | fixed: the original keeps its own turn. None in 190 rounds since |
| A key whose write was saved and held was called refused, once its twin had been. After the discard that the message advised, it named the discarded change for good | a script that combined a restore with a demotion | fixed, and seen to hold |
| `fetch` answered as if offline, with an old version, while all three owners were in reach. Redirects and failed relays counted as owners that had been tried | once in 1,682 calls on a relay; then 11 of 32 with the relays out of reach | fixed: 0 of 32 |
| A key of 0.8.0 is known again only with the very same bytes | fields in another order gave `key_reused`, and a second object in a restored folder | not fixed; the guarantees say so |
| An original that is saved after its repeat is in conflict with an edit that only the repeat has seen | two backups, restored in turn: 12 of 12 objects, and some changed their value | not fixed; see [repeated writes](repeated-writes.md) |
| One deleted object stopped every later `import --name-field` of its file, though its row had not changed | a script | fixed: the import passes over that row, and names it if it has changed |

## What held

| subject | what was done | what was checked |
|---|---|---|
| refusals under random faults | 71,000 changes in 5 runs: edits, photos, keyed and long batches. Roles ended and came back while nodes were killed, paused, cut off, wiped or given old folders, and devices restarted, retried and discarded | Of 3,539 final refusals none was saved, and no node's files had the text of one. 150 of 5,688 in doubt turned up. No batch was in part, and no write vanished |
| an owner dies with writes that it alone has | 82 rounds with 4,461 listed changes, and with restarts, narrowing, retries, discards and later edits | 239 turned up, all of them in doubt. They left the list with a `saved` event, but for a revoked device that had discarded others, which was checked only after its next grant. `sync` ended beside the dead node |
| a role ends during an upload | 40 rounds of 3.5 MB at 12 Mbit/s, most beside a fault | Each was decided within 15 s. A retry after a new grant saved all |
| a power cut just after a refusal is told | 10 times, with fsyncs of 1.5 s | What was told as final stayed listed. Until the fsync, the list and a repeated key say "in doubt" |
| failing fsyncs on a device | 28 spells, with 6 restarts | None of 3,413 failed writes was saved, and none of 1,447 successful ones was lost or doubled. 126 had no sure outcome |
| the upgrade from 0.8.0 | a list of 806 changes; saved, unsaved and refused keys | All were in doubt and in order, and a retry saved them |
| repeats | 360 random rounds with 1,483 twins: offline, racing the first sync, partly synced and synced. Scripts for photos, imports, exports, copies over the folder, and edits after a repeat | Ids, values, bytes and conflicts were as before, on both devices, but for the first find |
| spellings | 15 pairs of equal JSON and 15 of nearly equal, before and after a restore | All were told rightly |
| names | 5,100 random puts on three devices that were apart | A put after a sync gave its row, and no edit was undone |
| `fetch`, `pin` and prefixes | 14,900 calls beside faults and catch-ups, 26,000 with a relay, and 600 with a beat of an hour | None denied a saved object, or gave an old version without `unchecked` |
| the handover | 1,188 commands, 674 suspensions and 34 stops of the host | Each write was there once. Four commands ended on a SIGHUP, which stopped once the test had a session of its own |
| `--reinstate` | 40 grants that raced a revocation; lists; a device as admin | The revocation always lasted |

In one of the 82 rounds, a change that had turned up was still listed at the first look, and gone at a later one. That was not looked into.
Keyed deletes were not tried, since only the Rust library can write them.

## What the method taught

- Random faults seldom strand a write: in four of the five runs none turned up. A delay between the nodes and a kill in the middle of a stream of writes gave some in every run.
- The first find needed the repeat to race the first sync, which happened once. Narrowing the selection, syncing and widening offline brings that state about every time.
- Killing or cutting off the relay did not bring the third find back in 22,000 calls. Reading what the device counts as an attempt did.

## An older checker

The record checker that was written for 0.7.0 was run on this release, with its allowances for the bugs of that time turned into breaches. In 1.7 million checks it objected to one object's value and conflicts.
A device had dropped the type, selected it again, and repeated a keyed write of 90 s before. That made a twin, which the checker replayed over the later edits, and instep rightly did not.
It now requires that a repeat changes nothing, and passes the same record. The manual had named only restored folders as a source of twins.

## The changed tests

The tests that were rewritten with these parts were compared with those of 0.8.0.

| tests | verdict |
|---|---|
| `refusals` in `crates/sim` | The three `its_author_learns_its_fate…` accepted either fate, where the old ones had shown the write turning up. They now require it. The tests that were deleted were of waiting for an owner, which no longer happens |
| `secrets` in `crates/cli` | Nothing checked any more that one host's pass is no good for the next. That test is back. The rest of that crate's are as strict, or stricter |
| `keys` in `crates/device` | Stricter, but the expected failure for keys of 0.7.0 went with no fix: it is now an assumption of the guarantees |
| `retrying` in `crates/replica` | It follows a weaker promise, which the changelog states: what 0.7.0 had listed cannot be retried |
| `outcomes` in `crates/replica` | The deleted tests were of taking a write back, which no longer happens. Their successor also cuts the power |
| `verify` in `parity`, `single_files` and `moved_spaces` | They ask for a note where the old ones asked in vain for a problem, and each first checks that a sound folder has none. So `verify` still exits with 0 there, unless `--strict` is given |
