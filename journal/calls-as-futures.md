# One set of calls for every host

**Problem.** Puts, long writes, fetches, syncs and the answers to failed fsyncs lived in `crates/device`, and blocked threads on
channels, condition variables and sleeps. A browser's worker cannot block, a binding could not cancel a wait, and the simulator
reached none of it: it has its own imitation of a put.

| option | verdict |
|---|---|
| Write the calls again for each host | Not built. Each fix would have to be made once for each. |
| Hand-written state machines inside the replica | Not built. A put is a loop of reads, waits and retries, which `async` turns into a state machine for free. |
| Futures on the device's thread, with the caller waiting on a channel | Not built. Each read would pay two thread switches, and the fsync would leave the caller's thread. |
| **Futures over a host trait, which the native library polls on the caller's thread** | Chosen. |

## What followed from it

- **Using the replica is not a future.** Every host can lend it at once or after a short lock, so `Host::update` takes a closure.
  No future can then keep the replica across a wait, and a destructor can use it.
- **Waits have a lock of their own.** They used to be cancelled under the replica's lock, but some are dropped while that is held.
- **A sync is cancelled by a guard.** Without one, a dropped call would leave the feed paused at the end of its sync.
- **The native sleep needs no timer thread.** It leaves its end in a thread-local, and the thread parks until then.
- **The replica's jobs are not in the trait.** They belong to whatever drives the replica. The only work that a call hands out is signing.
- **A long write gives way between slices.** Natively that does nothing. In the simulator it is where a cancellation can fall.

## Cost

`cargo bench -p instep-device --bench calls`, optimised, on tmpfs, with the same replica beneath both. Old and new ran
alternately on 32 cores under a load average of about 50. These are microseconds a call: the median, then the range.

| call | runs of each | before | after |
|---|---|---|---|
| get | 15 | 8.3 (5.0 to 11.1) | 7.9 (6.2 to 11.1) |
| create | 15 | 95 (85 to 116) | 100 (73 to 122) |
| change | 15 | 106 (67 to 151) | 102 (77 to 170) |
| batch of 1,000 | 15 | 18,700 (14,900 to 24,800) | 20,500 (16,400 to 24,000) |
| create, again | 36 | 89 (65 to 118) | 88 (69 to 153) |
| batch, again | 36 | 20,500 (14,600 to 34,100) | 19,900 (14,300 to 29,500) |

The two that looked slower were run again, longer. There the processes' median CPU time was 0.489 s before and 0.493 s after for creates, and
1.150 s and 1.146 s for batches. So no difference shows, but these runs could hide a few percent.
Instructions could not be counted: the machine has no counters, and both programs crash under Valgrind where `rustix` looks for the vDSO.

## Calls that suspend

Kotlin, Swift and Python get `AsyncSpace`, on the `Background` that [JavaScript](browser.md) uses.

| option | verdict |
|---|---|
| Wrap the blocking calls in each language's pool of threads | Not built. It is what apps did: a cancelled live query kept its thread for 9.5 s, and 64 of them held a write up for 8.6 s. |
| Let the language poll the call's own future | Not built. A step takes the replica's lock, and may fsync, on the app's main thread. A write's reader also keeps its future from being `Send`. |
| **Make, poll and drop the future on the library's threads, and hand the language only its outcome** | Chosen. |

UniFFI's Swift takes no notice of a task's cancellation, so `bindings/generate` routes each call through a function that does.
A live query was first to remember its last result. A call that is cancelled just as it ends would then lose one, so the caller passes `after`.

## What is not shared

- Large payloads from a reader are copied and fsynced inside a poll, and that cannot be cancelled. JavaScript hands them over a part at a time.
- The simulator's seeds still call the replica directly, with their own imitation of a put. Only scenarios use the shared calls.
