# `verify` calls a folder sound that has lost one copy of its ledger

**Found by** a model testing the operator's tools.

**Cause.** It asked only for the newest sound copy, as a start does.

**Fix.** It tells of a copy that is gone or empty. The next start writes both again, so nothing needs repair.

**A copy that fails its checksum** is a note: the folder is not called sound, and only `--strict` fails. The first fix made it a problem, and the simulator found in one seed of 11,000 that `verify` then failed a folder after a mere power cut.
A copy is overwritten in place, so a power cut can tear it, which is why there are two. Nothing on the disk tells that from damage, and a node gets over both in the same way. The mistake was to have only two verdicts.

A durable mark before each write would tell them apart, as it does for parity. It would double the ledger's fsyncs, and need room on a full disk. It was not built.

**Tests.** `single_files::verify_takes_no_copy_of_the_ledger…` and `verify_tells_of_one_copy_of_the_ledger…` in `crates/node/tests`. `verify_notes_one_copy…` has the damaged copy.
