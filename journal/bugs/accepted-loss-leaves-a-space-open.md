# Giving up a node beside a wiped one leaves their spaces open

**Found by** a model testing the operator's tools. One owner was down while a device was revoked. The second then lost its disk, and the third its machine. The operator gave up the third with `--accept-loss` before starting the first. Nothing closed, and the revoked device saved, in 7 of 9 runs.

**Cause.** A node noted a peer that was given up only if it was sure of its own loss. An empty or rolled-back disk is sure only once another peer remembers it, and by then the node had stopped waiting.

**Fix.** The node notes it whenever it was waiting, and keeps that until it is whole, as it does with the losses that peers tell of. A node that has only restarted still closes nothing.

**Cost.** None.

**Test.** `closures::giving_up_a_peer_closes_their_spaces_although…` in `crates/node/tests`.
