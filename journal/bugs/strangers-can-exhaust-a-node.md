# Any key can exhaust a node's memory and threads

**Found by** a review. Nobody has shown it on a running node.

**Symptom.** Each of 50,000 connections could hold 4 MiB of a frame that never ends, and have signatures checked on every thread before anybody asked whether its key is a member's.

**Cause.** Budgets began once a frame was whole, and made no difference between callers.

**Options.** Asking the members at the handshake needs an index of keys over all spaces, which relays do not have. One budget for all arriving frames lets strangers, or just slow tablets, hold up everybody.
Closing the largest or oldest frame hits honest thin links first.

**Fix.** The feed remembers the keys that it has let in. All others together get 128 MiB for frames of over 16 KiB, and a quarter of the threads each for short and for long frames. A key that becomes known while it waits goes on at once
(`server/src/strangers.rs`). So a stranger's signatures are still checked before it is refused, but never at a member's cost.

A second review found two more ways. A subscription that announced samples and never sent them was never checked at all, and kept its selection, its cursors and its requests for good.
Now those of keys that are not known for members share 64 MiB, wait only for their barriers, and can ask for nothing (`feed/src/session/doubt.rs`). And each stranger that did not read could pile up 32 MiB of refusals,
which counted towards the budget that stops members' catch-ups. They now count apart, and past 64 MiB in all, each that holds over 16 KiB is dropped.

**Left.** Strangers can hold that share, and then delay a device whose *first* frame to a node is long, until any short one has got its key known. Each connection takes up to 16 KiB besides TLS. Members are not rationed.

**Cost.** The first offers of a key that a node has not met share a quarter of its threads.

**Test.** `strangers_wait_once…` and `a_members_long_offer_passes…` in `crates/server`; the two `strangers_…` in `crates/feed/tests`. The second test in `crates/server` at first passed with no share at all, and now also requires that a further stranger waits.
