# A clean stop just after a link was cut left no pledge

**Found by** a model in a random run of faults. It showed once, so the cause below comes from reading the code and from a test that has the same symptom.

**How it showed.** One owner had been dead for less than a minute. A second was stopped cleanly just after its link to the third had been cut. After its start, all spaces waited for the dead one.

**Cause.** A stop waited for notes only from the peers that it had a link with. With none, it had nothing to wait for.

**Fix.** While a third owner is away and no note is held, a stop gives a peer without a link 2 s to come back (`awaits_partner` in `node/src/peers/pledges.rs`).
At first those counted from the loss of the link. A model testing that showed the bug again, each time, just after a longer cut had healed.

**Tests.** `going_on::a_clean_stop_beside_a_dead_node_…`.

**Cost.** Such a stop takes up to 2 s longer if that peer has died too.
