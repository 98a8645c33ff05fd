# An edit can be lost beside an owner of 0.9.0, and a tablet of 0.9.0 can stay out of step

**Found by** a model reading the manual.

**Symptom.** `cluster expire` went on without a seal while one owner ran 0.9.0, so an edit during the run could expire with its period. A tablet of 0.9.0 kept a cutoff that the cluster had refused, and never got in step.

**Cause.** 0.10.0 talked to 0.9.0, and had a weaker path for each thing that 0.9.0 lacks.

**Fix.** A release talks only to the one before it. Both speak the same version of each protocol, so TLS cannot tell them apart: the release in the `Hello` does. `net` checks it before it reads any other frame.
A node that answers has the caller's hello with the end of the handshake, so it waits for nothing more. A node that dials waits half a round trip. A device does not wait, and drops the link when the hello comes.

The weaker paths are deleted: expiry without a seal, the command's clock in place of the nodes', the restore's second try of a seal, pages without an edge, and the failure of `space retain` beside any absent owner.

**What lost.** A new protocol version would have given the old program a clear alert, but would have refused 0.10.0 too. So a program of 0.9.0 sees only a closed link, and the node's log names the cause.

**Tests.** `either_end_refuses_a_release_before_the_previous_one…` in `crates/net`; `mixed_releases/a_release_that_is_too_old_is_served_or_not_told_apart`. The cases of stored data in `mixed_releases` now run from both 0.9.0 and 0.10.0.
