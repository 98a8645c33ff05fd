# A device for JavaScript

**Problem.** instep had no client for JavaScript. A prototype had run the bare replica in Chromium, without puts, fetches, lists, status, SQL or
erasure from tables. All of those lived in `device` and `sql`, on threads and `std::fs`.

Unless they say otherwise, the figures here are from a 32-core machine under a load average of 60 to 100, so they are noisy and rather too high.

## Where the logic lives

| option | verdict |
|---|---|
| Write the calls again in TypeScript | Not built: two products. |
| Move lists, status and derived files to `calls`, and make `sql` generic over a host | Not built. It changes nearly every function of `sql`, and each new call would need a wrapper for each host. |
| Compile for WASI, whose `std::fs` and `Instant` work | Not built. It needs a file system behind WASI's calls, and SQLite's port has no write-ahead log there. |
| **Give `device` a second driver, and swap only time and files** | Chosen. `Space` and all of `sql` are the same code. Bundles and signing in came later, and compiled unchanged. |

Its cost is that `std::time::Instant` compiles for a browser and panics there. Only the tests in Chromium notice.
SQL's loops over steps became `async`, so that making a table of 300,000 rows does not stop the one thread for 25 s.

Calls cross as JSON text, so one mapping serves both hosts. A thread for each wait was the simplest for Node.js, but a script that awaits 10,000 saves
would have as many threads, and a bounded pool would fill with waits that never end offline. So waits share one thread, and work has a pool.

## Storage

The prototype kept a pool of open files, one for each photo. Reopening 10,000 took 3 to 4 s, and Safari is reported to allow 252. The volume has three.
The plan was to zero freed blocks for erasure, and to compact for the quota. Compacting alone does both, writes about as much, and needs no record across a crash, since free blocks show at each opening.

## Confirming writes

After a site's data is cleared, open files go on taking writes. The plan was to fail such a write. It waits until it is saved instead, which is never false, and lets the outbox drain.
The plan was also to key every forwarded write, so that it could be repeated after a takeover. A change cannot be keyed, and `unconfirmed` already says the truth.

## The module's size

| build, with SQLite and fat LTO | brotli, MB | a return on loopback, s |
|---|---|---|
| `opt-level = "s"`, with hashing, signing and zstd at 3 | 2.17 | 6.4 |
| **`"z"`, with the store, the wire format and zstd at `"s"`** | 2.07 | 6.5 |

With bundles, private types and signing in, the chosen one has 2.13 MB. With gzip the first is 3.0 MB. Compressed one by one, the replica has about 0.48 MB, SQLite 0.31, constants 0.22, the store 0.19, and copies of `BTreeMap` and of sorting 0.25.

## A minute away

`test/bench/return.ts`: 3 million objects, 300,000 changes by one writer, 11.7 MB at 20 Mbit/s and 60 ms. The link alone needs 4.7 s. Times include opening the device, 0.4 to 0.9 s.

| | s |
|---|---|
| Chromium at 20 Mbit/s, the chosen build | 6.7, 7.3, 7.4 |
| the same with `"s"` | 7.0, 6.8, 7.6 |
| Node.js on loopback | 2.4 |
| Chromium's first join on loopback, 168 MB | 63 |

That missed the target of 6.5 s. Loopback took nearly as long, so the one thread was the limit.

A later run met it, with 5.3, 5.2 and 5.3 s. Loopback took 3.3 s, the join 38 s, and Node.js 0.6 s. It had the replica's quicker intake of frames, and the load
average had fallen to about 30. The runs cannot tell those two causes apart. A tablet with half this speed would be limited by its processor again.

## Calls

`test/bench/calls.ts`, in milliseconds, on tmpfs, as 1,000 / 300,000 objects. Short calls are medians, and the first two single runs.

| call | Node.js | Chromium |
|---|---|---|
| first sync | 150 / 8,000 | 640 / 20,000 |
| make a table, with an index and a search | 150 / 10,000 | 450 / 25,000 |
| get | 0.14 / 0.12 | 0.4 / 0.2 |
| list 1,000 | 7 / 5 | 6 / 4.9 |
| query, 50 rows | 0.56 / 0.95 | 0.9 / 0.9 |
| create, stored | 0.52 / 0.48 | 6.4 / 3.6 |
| change, saved | 3.8 / 3.3 | 7.2 / 6.9 |
| 1,000 creates at once | 520 / 400 | 590 / 550 |
| change, until a live query shows it | 3.6 / 3.4 | 7.1 / 7.5 |
| store 3 MB | 7.7 / 13 | 37 / 32 |
| read 3 MB | 6.2 / 6.7 | 24 / 24 |
| open | 86 / 95 | 460 / 560 |

The worst ratio is the stored write, at 7 to 12 times. The guess was the look-up of the storage by name after each write, which goes through the browser's
main process. That look now runs beside the write, and writes share it, but a create still took 4.5 ms. The guess was wrong: a look takes 0.3 ms.
With the link paused a create takes 0.9 to 1.4 ms, against 2.7 to 4.0 ms with it live. So writes in a row wait for the saving of the ones before, on the one thread. That gap is still open.
