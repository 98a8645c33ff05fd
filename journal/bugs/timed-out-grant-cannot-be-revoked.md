# A grant that timed out cannot be revoked

**Found by** a model testing damage and access.

**Symptom.** A node froze with a grant in its socket, and the command timed out. The operator revoked the id to be safe, and got exit 3:
the space had never had it. When the node went on, it saved the grant, and the device read and wrote the space.

**Cause.** The guard against mistyped ids stored nothing for a device without a grant. Only a stored revocation outranks a grant that has not seen it.

**Options.**

| option | why not |
|---|---|
| Drop an offer whose connection has closed, or confirm it with the client first | the node can freeze just after it has logged the grant, and what is logged is finished |
| A `--force` flag | the operator who needs it is the one who was just told that all is well |
| Revoke every id given, then exit 3 for the strangers | 0.7.0 promises that such a command takes no member out |

**Fix.** The command stores the revocation of the strangers alone, and still exits 3. The guard now asks whether a device was ever *granted*,
so repeating a mistyped id keeps failing. A later grant has seen the revocation and replaces it.

**Cost.** A mistyped id stays in the membership tree, and changes the digest. A token of 0.5.0, which looks like an id, would be published
by `revoke` as it would by `grant`.

**Test.** `a_revocation_outranks_a_first_grant_that_is_saved_after_it` in `crates/cli/tests/operate.rs`.
