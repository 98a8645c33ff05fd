# `import --wait` and `sync` exit 0 although the write was refused

**Found by** a model testing the clients.

**Symptom.** With an older refused change discarded during the wait, the new refusal was called an earlier one.

**Cause.** Two counts were subtracted.

**Fix.** The ids are compared.

**Test.** `meanwhile::a_refusal_fails_a_waiting_import…`.
