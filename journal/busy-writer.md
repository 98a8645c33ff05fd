# A busy writer on a crowded machine

**Problem.** With two busy loops on every core, the office's 4,500 writes a second fell further and further behind, and the longest save took 48 s. The wait lay in
front of the library, and was put down to one thread signing every change.

**That guess was mostly wrong.** The writing thread took 116 µs a write (`perf record`, on a busy machine), and a third of a core allows 74.

| share of that thread | what |
|---|---|
| about 45% | finding the object by its id: about six types probed, then its root, all of it twice, and under the device's lock |
| 25% | signing |
| the rest | the outbox, copies and wake-ups. The runner's own part is small, so nothing was changed there |

## Options

| option | result |
|---|---|
| try types in the order of how often they were found lately, and carry the type from the look-up to the write | kept. With the main job's weights that is about 2.7 probes and one repeat, for 12 |
| share a long batch's edits among threads, by object | kept. Each thread gets its own share of a crowded machine |
| sign with `rscrypto`: 8.4 µs, against 19.5 for `ed25519-zebra` and 26 for `ring` | not taken. It would save a tenth, and hand the private key to a library that claims no audit |

An office alone, at 5,000 changes/s for 15 s, with its nodes on 6 cores beside 12 busy loops. Other work ran too, and the store changed between the rows, so they only steer.

| | longest save | median |
|---|---|---|
| 0.6.0, three runs | 4.1, 9.2, 3.4 s | 2.3, 5.3, 2.5 s |
| one search | 2.1 s | 0.17 s |
| and signing on threads, two runs | 0.55, 1.05 s | 0.15, 0.65 s |

On a quiet machine with 32 cores of family 25: `tools/slow-cores.py all` on `targets/scaled.toml` cut to 28 s, with the crowd away from 1 s for 12, and a node killed at 17 s. Runs alternate.

| | longest save | longest wait in front of the library |
|---|---|---|
| d17b030 | 15.4, 8.0, 11.9 s, and still growing | 15.3, 8.0, 11.8 s |
| 1891770, which has other work too | 3.7, 2.7, 3.9 s | 1.5, 0.7, 1.5 s |

That is inside the 4 s with little to spare. What is left comes after the write is made, and was not looked into. The 90 s run with 3M objects was not repeated.
