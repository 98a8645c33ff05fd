# A hundred nodes: one review for many events

## The problem

A cluster of 100 one-core nodes with no spaces never became ready. The saving thread was busy with `BTreeMap` walks and `ClusterMap::node`, each node
lost 1 to 3 peers a second, and each change of pledges logged the whole table, 18 KB a line. Thirty nodes were fine.

A starting node has a pact for each pair of co-owners: 4,851 of them. The code did this:

- Any turn with news reviewed all pacts and sent new `Words`, whose echoes were news again.
- Each `Words`, `Pong` and lost link scanned all pacts for the 98 of that peer. A turn with no news scanned them twice.
- `Layout::nodes` took n² steps, and `openings` called it for each missing peer.

## What changed

No rule of voting or pledging did.

1. A review is followed by a pause of 1 ms for each 50 pacts in the table: 97 ms at most among 100 nodes, and none in a cluster of up to 11.
   To hear news later is to have a slower link, which the rules allow. The exception is a missing payload, which must bar acknowledgements in the same turn. A new stage ends the pause too.
2. A peer's event visits only that peer's pacts. Whether any pact is moving or short is kept from the last review.
3. `ClusterMap::node` bisects, and `Layout::nodes` is linear while the map is steady.
4. The log line has counts and the nodes left out, and the table is no longer cloned.

The other option was to review only the pacts that an event can affect. It has no pause, but needs a complete list of what each pact's facts depend on, and an
omission there is a wrong vote. It would also leave the number of `Words` and of ledger writes as it was. It was not built.

## Figures

All are from a very busy machine, and single runs. The counts are exact. `cargo test -p instep-node --test cluster large:: -- --nocapture` gives those for 40 nodes; for 100, change its `count`.
They show the pause by itself, with 2 to 4 in both columns. Those were not measured singly.

| in memory | no pause | pause |
|---|---|---|
| 40 nodes start: pairs that one node reviews | 61,895 | 7,731 |
| 100 nodes start: the same | 984,944 | 24,696 |
| 100 nodes start: bytes between nodes | 189 MB | 107 MB |
| 100 nodes start: simulated time | 306 ms | 497 ms |
| 100 nodes: CPU of the whole test, in a debug build | 213 s | 69 s |

Real processes: 60 nodes on six cores that other work also used, `--threads 1 --pledge-after 5`. 42 start, and 18 more after 12 s. The new build had no LTO, and is a few unrelated commits later.

| | before | after |
|---|---|---|
| all are ready, polled every 4 s | at 27 s | at 19 s |
| CPU until then | 150 s | 80 s |
| peers lost | 737 | 116 |
| CPU once ready, all nodes | about 4 cores | about 4 cores |

300 seeds pass, but their clusters are too small to pause. So 300 were also run with a pause of 40 ms forced after every review, and passed.

## What failed, and what is left

- 100 old processes on six cores never became ready, but for another reason: TLS handshakes led the profile, and timed out. That is no model of 100 one-core machines.
  **The fix has not been run on 100 machines.**
- A review is still linear in the table. Only its rate is bounded.
- An idle node of 60 takes about 0.07 of a core, before and after. That is probably the heartbeats: every node pings every other four times a second, and each `Ping` names all logs.
- While some payload is missing, each turn still scans the table once.
