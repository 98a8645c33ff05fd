# `leave` and `refused --discard` fail although they were done

**Found by** a model testing the clients.

**Symptom.** On a slow disk, `device run` got SIGTERM during either command. It exited with 3, "has not joined" or "no such refused change".

**Cause.** Both were sent like reads. So the stopping process did not wait for them, and they were repeated with the next.

**Fix.** They are sent like writes: the process waits for them, and if it is killed they say that the outcome is unknown. The other requests that are repeated give the same answer twice.

**Test.** `handing_over::a_leave_whose_answer_is_lost…` in `crates/cli`.
