# `verify` calls a folder sound that has lost one copy of its ledger

**Found by** a model testing the operator's tools.

**Cause.** It asked only for the newest sound copy, as a start does.

**Fix.** It tells of the other. The next start writes both again, so nothing needs repair.

**Cost.** It also tells of a copy that a power cut has torn.

**Test.** `single_files::verify_tells_of_one_copy_of_the_ledger…` in `crates/node/tests`.
