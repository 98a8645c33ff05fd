# `get` of a pending object in a read-only folder is a usage error

**Found by** a model testing the commands.

**Symptom.** It exited with 2, not with the 4 of content that is not here.

**Cause.** `get` fetches a pending object, and a read-only device refuses that as it does a write.

**Fix.** Where nothing can be fetched, `get` says that the object is pending. The library's `fetch` still fails with `ReadOnly`, as its manual says.

**Test.** `mistakes::a_pending_object_in_a_read_only_folder…` in `crates/cli`.
