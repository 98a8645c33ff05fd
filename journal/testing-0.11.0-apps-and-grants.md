# Testing what apps and admins call, for 0.11.0

A model that had written none of it tested puts, exports, grants and gateways on real processes, on a busy machine.

## Found

| what | state |
|---|---|
| [Unread pings fill a node's memory](bugs/unread-pings-fill-a-nodes-memory.md) | fixed |
| [A repeated overwrite is confirmed while it is unsaved](bugs/put-cannot-undo-an-edit.md) | fixed |
| [A second plain export keeps an old row](bugs/copied-records-lose-a-crews-edits.md), so that a copy loses an edit | fixed |
| [A tablet's limits are lifted](bugs/repeated-grant-lifts-limits.md) by way of the reader's role, or by a list of members that has passed through a spreadsheet | fixed |
| [One late put makes reads quadratic](puts-and-conflicts.md#readers-compare-whole-rows) | fixed |
| So do first puts that each have fields of their own: 1,200 took 960 ms, against 77 ms in 0.10.0 | fixed, to 58 ms, unless a later put is in the same fork |
| A keyed repeat with a slow clock [loses opaque bytes with no conflict](bugs/repeat-with-a-slow-clock-loses-to-an-overwritten-edit.md) | the stated limit was too narrow, and is corrected |
| A space that 0.10.0 creates has no bans until the next repair, so its admin can grant a stolen tablet | was only in the journal, and is now in the manual |
| The manual had routes written before a node is added, when the cluster file lacks it | corrected |

## Held

- **Puts.** Three importers of 0.10.0, of 0.11.0 and of both played the same random scripts, with nested rows, edits, overwrites and times offline. That made over 20,000 histories. On each, readers of both releases had the same value, and on all but one the new reader showed every side that the old one did.
  Importers, SQL tables and the list of conflicts agreed. Each put's overridden fields were just those in which a read then differed. The quicker reader gave the same conflicts as before on all of them.
- **That one history.** A twin had lost `b.x` to a put that replaced `b`, and a concurrent edit then won `b.x`. Both readers show a conflict on `b`. 0.10.0 also shows the twin at `b.x`, against a winner that is not the value.
  By its code, it overlooks an edit of a field that no put of the fork has written yet. Both releases mean an edit to override a row in silence, so this is left.
- **The same script in each release.** Winners go by ids, so outcomes differ by chance. 30 scripts in which only 0.10.0 had shown a conflict were played at least 40 times each. One outcome, among mixed importers, had a conflict fewer than any of 0.10.0's with that value. It was not traced.
- **Rights.** A create-only tablet cannot overwrite. No key, and neither release's command, got a banned tablet past upgraded nodes in a space that had the ban. Beside two nodes of 0.10.0, the new command refused each such grant too.
- **Gateways.** Photos of 150 MB crossed nginx both ways, and a tablet that was paused caught up. It stayed in step through five idle minutes at two paces. Nine kinds of bad frame end the connection. 900 half-sent messages take 77 MB.
  Of 24 spellings of `network.toml`, each was read rightly or refused with its cause.

## False conflicts

Two importers took the same 30 files of 300 rows, with 60 rows changed in each. No value was wrong. These are the rows in conflict at the end, in one run each.

| importers | 0.10.0 | 0.11.0 |
|---|---|---|
| sync between files | 0 | 0 |
| race through all files | 21 | 14 |
| one is offline for two files, and misses the third | 0 | 6, and 18 just after its return |

The last is [by design](puts-and-conflicts.md#readers-compare-whole-rows).

## Not tried

Python and the other bindings; dead links in `import --objects` beyond its cases; bans across restores; a server name behind a real balancer; hours of idling.
