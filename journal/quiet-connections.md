# One thread for quiet connections

**Problem.** With 1,000 devices in step on a node, their eight threads took 700 of a change's 2,300 µs, and 6.6 of its wake-ups. Each heartbeat, offer and timer woke a worker, which woke another.
[The record of ticks](ticks.md) has the load and the runs.

| option | verdict |
|---|---|
| every worker naps before it parks | A crowd needs them all at once. Not built. |
| workers but one are held back while the node is calm | It would rest on how tokio counts workers that search for tasks. Not built. |
| poll quiet sockets in an epoll of our own | The tasks that it wakes would still wake the pool. Not built. |
| **move the task and its socket to one thread that naps until the next tick** | 21% less CPU by itself, and 7 wake-ups fewer for a change. |

The task is judged only by how often it runs, so the rule knows nothing of the protocol. A catch-up, an upload and a writer that waits for each save all go back to the pool within about nine runs.
The thread cannot be overloaded: after 4 ms awake it gives back every task that it runs.

It wakes 1 ms before the tick, or else the offers that it reads would just miss their round. By itself that made a save 1 to 3 ms slower at the median.
A `sync` on a quiet connection waits 4 ms on average to be read. Under steady load it would have waited for the same tick. On a node with many devices and no writes, that time is new.

| further change | µs without it, against 1,063, 1,087 and 945 |
|---|---|
| a write puts off the connection's alarm, which rang each second for nothing | 1,152, 1,113, 975 |
| the serving thread writes to small rings itself while it has time | 1,106, 1,131, 994 |

Each gains about 4%, and 0.3 to 0.4 wake-ups. The second first asked whether the whole machine had time, and so was off on a shared one.

The serving thread also writes a quiet connection's verdicts, which would otherwise wait for the end of the nap.
The main job's crowd has not been timed with and without these changes.
