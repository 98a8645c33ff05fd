# A device with 4,096 spaces never gets in step

**Found by** a model testing under stress.

**Symptom.** After a restart it subscribed again and again, said that no node could serve it, and kept itself and the nodes busy. With 1,000 spaces it took 5 s.

**Cause.** All spaces subscribed at once. For each barrier that passed, and for each frame, the node went through all sessions of the connection, and the device through all its inboxes.
The node fell silent for seconds, so the device gave up and began again at the next owner, with nothing gained. The first guess was the 8 s that a stream has to start, but the device left after 3.

**Fix.** A device opens 256 spaces at a time, so what it has gained stays. A node's barriers name their sessions, and it looks for the next frame only among sessions that are not at rest (`feed/src/connection/sessions.rs`).
That was not enough if each space had an unsaved write: all such spaces took a turn for every frame. When they are many, those turns now take a bounded share of the time.

**Cost.** 4,096 spaces take 16 times a subscription's round trips. On loopback they are in step within 9 s, in a debug build.

**Left.** Each space had its own beat, [which a thin link cannot carry](beats-of-idle-spaces-fill-a-thin-link.md).

**Tests.** `thousands_of_spaces_do_not_subscribe_all_at_once` and `thousands_of_restless_spaces…` in `crates/replica`, `a_barrier_that_is_decided…` in `crates/feed/tests`, and `large_data/device_with_4096_spaces_never_gets_in_step` in `checks/bugs`.
