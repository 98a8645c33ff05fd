# A suspended client blocks all writes

**Found by** a model using the commands as in the field.

**Symptom.** A `put` that was only a client of `device run` was suspended half way. `device run` then never ended on SIGTERM and took no write. After it was killed, even `ls` never exited.

**Cause.** A client held a file lock during each write, and every host waited for that lock before it stopped. A lock says nothing of whether its holder runs, or whether this host has anything of it.

**Options.** A time-out on the lock would have cost every later command that time. Tickets for announced writes would have been the same lock, kept by the host.

**Fix.** The lock is gone from writes, and so is the flag in the host's address. It was there because a client whose host has gone cannot tell whether its write was made. Now each write asks for `100 Continue` and has a body,
if only one that confirms it. Until the client has sent all of that, nothing can have been written, so it repeats the write with the next host. A host that stops turns away new writes, finishes those that it has begun, and drops one whose body pauses for 2 s.
As a side effect, an upload outlives a host that is killed under it.

**Cost.** One round trip on loopback for each write.

**Tests.** `a_suspended_put_holds_up_no_host…` and `a_host_does_not_wait_for_a_write…` in `crates/cli/tests/device`.
