# Serving devices on a thread of their own

**Problem.** One thread saved changes and made every frame. In the main job's crowd it was busy for 85 to 100% of its worst second, and saves, barriers and
frames waited for each other. A profile showed that it *ran* for only a fifth of the time. The rest was waiting for a core on a full machine, which a thread that is
woken for every frame does thousands of times a second.

[The earlier remedies](core-thread.md) moved long reads to jobs and shared the thread by measured time. That sharing is gone now.

## How the feed reaches the store

| option | |
|---|---|
| one lock around the node, taken for every frame | No gain: the two would still take turns. Not built. |
| messages alone, with snapshots of the store | Nothing would ever wait. But samples, pulls, pages, comparisons, rebuilds and payloads would each become a request, an answer and a state between them. Not built. |
| a lock that the feed takes when it first touches the store | Every such place would have to check that the index had not been replaced, or the device revoked, since the feed last heard. One forgotten check is a wrong answer. Not built. |
| **notices, and visits under a lock** (0e71fe1) | The store can be reached only in a visit, and a visit first hears every notice. All else commutes with the saver's turns, so the simulator's one thread stands for both. |

The price is that a visit keeps the saver out, and that a visitor which loses its core does so for longer. In a run of 180 s, 99.8% of visits took under 2.5 ms, and the longest under 25.

## What it gave by itself

6d7ed45 and 62d7187 took three turns each as the nodes, under the same runner and devices: `headline-json.toml` with two crowds, on 32 cores of family 25.

| seeds 1, 2, 3 | one thread | two |
|---|---|---|
| a saving thread's busiest second | 100, 85, 97% | 64, 92, 63% |
| time to step, median | 6.1, 5.6, 5.9 s | 5.7, 6.2, 6.3 s |
| the slowest | 6.9, 6.6, 13.7 s | 6.6, 8.4, 7.9 s |
| devices in step for each node core | 513, 540, 491 | 418, 380, 403 |

**So the time to step did not gain,** and the cost of a device in step rose by a quarter. The guess that this thread bounded the main job was wrong: the machine's 32 cores did.

The rise was a fault of the first version. A flush has a run for each selected type. The first device needed a visit to make it, and meanwhile all others were sent
to wait for the same visit, once for each type. That made 47 writes to each socket a second, where 17 do. Now at most eight connections wait for a visit, and a device gets
all of a flush in one turn (1d60dd5). The saver is kept out for 2 to 4% of the time, where it was 6%.

## Not done

- Pulls, and the short runs of content in a flush, are read and encoded within a visit.
- One thread serves all devices. It takes about a tenth of a core for 370 tablets in step, and a fifth in the crowd.
