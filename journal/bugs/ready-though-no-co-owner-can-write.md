# `/readyz` passed on a node that could not save

**Found by** a model testing the operator's tools.

**How it showed.** One co-owner was dead and the other's disk was full. Nothing was saved for 20 s, and the third node said `ready`.

**Cause.** Readiness asked whether rounds pass, and a node with a full disk still answers `Ping`s.

**Would a probe that fails on all nodes do harm?** It already does so when two are down. Nothing may route or restart by it, since a node becomes ready only by reaching its peers. It tells a rolling restart whether to go on, and there a false yes is the harm. So the code changed, and not the promise.

**Fix.** A node is ready only if all that it had logged 3 s ago is saved, and otherwise says that it waits for a co-owner to write (`keeps_up` in `node/src/peers/recency.rs`).

**Found in the fix,** by a model testing it. A node learned of that only from a change of its own log, so an idle one passed until a write had waited 3 s.
Now a `Pong` says whether its sender's disk refuses writes, and a node is ready only beside a co-owner whose disk does not.

**Tests.** `health::a_node_is_not_ready_while_no_co_owner_can_write…` and `health::an_idle_node_is_not_ready…`.

**Cost.** A node whose saves take over 3 s under load is not ready either.
