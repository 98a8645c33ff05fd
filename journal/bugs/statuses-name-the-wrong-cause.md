# Statuses name the wrong cause

**Found by** a model operating a cluster.

| what was said | what was so | fix |
|---|---|---|
| `cluster status --wait`: healthy | every space was closed | closed is not healthy. Only an operator can end that, so the wait fails as soon as nothing else is amiss |
| a device: two owners have to be ready | the same | nodes end the subscription with `Closed` |
| a node: fetching large payloads | one space's payload folder belonged to root | the last error of each folder is kept for a minute, and shows in the status, the log and a metric |
| a node: disk full | any error of the log or the index | the error follows |
| a node: not ready, as two dead nodes "may hold the only copy" | they were in one zone and shared no space, and it served all its own | see below |

The fetcher already kept its last failure, but for all folders together and only until any chunk was stored, so one bad folder among good ones would have shown only now and then.

**Nodes of one zone.** A starting node has a pact with every pair of peers, including pairs that zones keep from ever owning a space with it. The first idea was to make no such pacts.
That is unsafe: the same wait makes a node that may have lost its disk hear from all its peers before it votes on a map, and a peer of its own zone may be the only one that knows its earlier vote.
So the pacts stay. Readiness and the waits go by those that can have a space, and the rest show as a wait for the `vote`.

**Left.** A change of map still goes on without one node at most, whatever the two share. `replace-node` now says that, and not that data is at risk.

**Again.** On full disks, a device with small writes said only that the cluster is not saving.
One trial had a node that lacks room answer `NoRoom`, and the device show its last verdict. Its scenario still failed, perhaps because a node that has paused answers `Unavailable` first, and the trial was dropped.
It would also have blamed full disks where co-owners cannot write for another reason, which a `Pong` does not tell apart.
A node now answers `NoRoom` only for its own disk, also where it turns an offer away before the round or while paused. The device goes round the owners anyway, and names the first that says so (`deletions::a_tablet_names_a_node…` in the simulator).

**Tests.** `health` in `crates/node/tests/cluster`; `zones_and_cuts` and `a_cluster_restored_from_backups…` in `crates/cli/tests`.
