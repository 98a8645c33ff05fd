# Over 1 GiB of refused writes is stuck

**Found by** a model testing access.

**Symptom.** A retry of 68,000 writes of 16 kB always failed. As followers of one refused change, they were never refused, and the device spun.

**Cause.** Each went in one commit, which holds 1 GiB.

**Fix.** Both go in slices of 4 MiB, in whole batches: refusals children first, retries parents first. So the outbox always has the parents of what it holds.

**Surprise.** A first test watched the refused count in the simulator, where all slices run in one instant.

**Cost.** After a crash in between, and a new grant, the first changes can be saved while the later ones wait for a retry.

**Test.** `outcomes::a_long_run_of_followers…` and `retrying::a_long_run_of_followers…`.
