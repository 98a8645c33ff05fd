# Two full disks stop spaces whose owners are sound

**Found by** models testing nodes and stress.

**Symptom.** With two disks full, the third owner of their spaces logged 256 MiB that nobody could acknowledge, and from then on saved nothing in any space, while it said `ready`.

**Cause.** A full node still answers `Ping`s, so rounds pass. The budget for unsaved changes was one for the whole node.

**Options.** A floor for each space is unbounded with thousands of stuck spaces. Refusing offers as soon as no co-owner acknowledges comes too late for a burst, and would shed load at every slow fsync.

**Fix.** Past the budget, a space in which some co-owner has acknowledged all that it was sent a second ago may use half as much again. A stuck space cannot touch that (`Peers::is_crowded`).

**Left.** A further pair of disks that fills later takes of that reserve what arrives in one second.

**Cost.** Up to 128 MiB more memory on a node that is past its budget.

**Test.** `budgets` in `crates/node/tests/cluster`.
