# Driving the replica from a blocking library

**Problem.** An app calls from its own threads while sync work goes on. Reads should take under 1 ms, writers should share
fsyncs, and a process may hold hundreds of devices.

| option | verdict |
|---|---|
| An actor: every call is a message to the device's thread | Not built. A read would wait for the same slice, plus two thread switches. |
| A read-write lock around the replica | Built first (99e17da), against its bare interface. The real replica queues jobs, which are not `Sync`, and a waiting writer would block new readers anyway. |
| **A mutex, handed over fairly after each slice; fsyncs and merges outside it** | Chosen. |
| Reads from a snapshot, with no lock | Not built: it needs a versioned store and outbox. It is the sure way to the read target under catch-up. |

Group commit falls out of it: one thread made 328 writes a second, and sixteen made 1,933.

## What went wrong

- **One call per slice.** A thread that submitted 4,400 writes a second fell three minutes behind: each write took the lock
  twice, and waited a slice each time. Now it takes it once, and the driver gives way to a thread that keeps calling.
  Giving way is unproven. For 50 reads in a row during a join it made no difference (p50 1.5 and 1.6 ms with it, 1.5 ms
  without), and a run of writes was not compared.
- **Name lookups shared the job threads**, so a network that drops them could have stalled offline writes. They now have their own.
- **Slices were longer than planned.** At 400 stubs they took about 1.5 ms, and read p99 in a catch-up of 600,000 objects was
  5.4 ms. At 64 it was 3.0 ms, for 12% more CPU per byte. The replica now uses 96.

## Measured

The stages of `cargo bench -p instep-device --bench tablet` at 2f6e1aa, with 3M objects, one run. The tablet was on a real disk at
nice -15 and the nodes on tmpfs, with several tablets at once, on 32 AMD EPYC cores under a load average of 55 to 80.
**The stream carried 200 KB/s, not the 377 of the full write rate**, presumably because the writer lagged. So the CPU
figures are too low, and the run should be repeated on a quiet machine.

| measure | target | measured |
|---|---|---|
| peak memory: join; catch-up; compare; widening | 64 MB | 47 to 58; 39; 45; 54 MB |
| CPU in step | 10% | 4.9% |
| CPU for the catch-up | 2 s | 1.93 s for 14.6 MB; an estimated 2.8 s for the full 21.2 MB |
| flash: join; in step; catch-up; widening | 5× | 4.9×; 3.7×; 3.5×; 5.2× with local writes going on |
| disk after widening, counting 100 bytes a tree and payload + 150 a change | 1.3× | 1.53× |
| open after a crash and read, warm page cache | 300 ms | 50 and 66 ms |
| read p99: in step; catch-up; widening; compare | 1 ms | 0.87; 6.5; 6.6; 17.5 ms |
| write, p50 and p99 | one fsync + 1 ms | 4.2 and 39 ms; a bare fsync took 1.7 and 30 ms |
| idle traffic | 300 B/s | 52 B/s |

The longest holds of the lock, in a profile at 600,000 objects, were answers to a comparison: 5.7 ms on average, as each
scans its range in one piece. A batch is also stored under one hold, and kept in memory: 20,000 small objects stalled
reads for 0.22 s, and the process peaked at 91 MB.
