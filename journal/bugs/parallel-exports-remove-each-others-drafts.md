# Commands that write into one folder at once remove each other's drafts

**Found by** a model testing the clients.

**Symptom.** Eight loops of `get --output` wrote to one folder. 71 of 24,798 failed with "No such file or directory".

**Cause.** A command makes its mark's file, and then locks it. Another that looked in between took it for a dead command's, and removed it. From then on all took its drafts for leftovers.

**Fix.** Whoever removes a mark holds its lock meanwhile. The maker looks, once it has the lock, whether the file is still there, and otherwise makes another. `export` uses the same marks.

**Test.** `leftovers::exports_that_begin_at_once…` in `crates/cli`.
