# From about 52 nodes on, a clean stop just after a peer's silent death left no note

**Found by** a model testing the fixes to nodes.

**How it showed.** In a cluster of 64, one owner fell silent, and a co-owner was stopped cleanly within a second. After its start it waited for the dead one, and the space saved nothing.

**Cause.** Another fix let links stand for longer in large clusters, 6 s at 64 nodes. A stop still gave up after 5 s, before the silent link had closed.

**Fix.** The node says how long its stop may take: its limit of silence, and 2 s for the exchange (`prepare_to_stop` in `node/src/peers/pledges.rs`). Closing its own link sooner would not do, since the partner has to miss the third too.

**Test.** `going_on::a_clean_stop_in_a_large_cluster_has_time…`.

**Cost.** Such a stop takes up to 14 s at 128 nodes.
