# A revoked author's saved work stays lost after a restore

**Symptom.** A tablet saved five orders and was revoked, and the cluster was restored from an earlier backup. None came back, although the tablet and a reader held them.

**Cause.** A denied device is shown nothing, so it never learnt what was lost. And its proofs did not count, since old nodes that run apart could have given those to a thief.

**Fix.** The journal's repeat of a revocation says which nodes had saved it, and their proofs count. A denied device offers its proven work once in each new restore epoch. [The options](../revoked-authors-work.md).

**Cost.** In each epoch a revoked tablet uploads its members and the records of its proven objects again. Large payloads go only if the nodes lack them.

**Test.** `former_writers::…` in the simulator, one seed in sixteen, and the cases in `former_writers`.
