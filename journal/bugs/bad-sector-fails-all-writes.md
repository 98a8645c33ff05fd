# A bad sector at the end of the commit log fails all writes

**Found by** a model testing the device's second copies.

**Symptom.** Every write failed with `EIO` until the device was opened again.

**Cause.** The system reads a page before it changes a part of it, and each commit begins in the page where the last one ended. Only opening wrote whole pages. The simulated disk let such writes pass.

**Fix.** If a write fails and that page cannot be read, it is written whole, with its start taken from the spare.

**Second find.** A model testing that fix showed that the spare does not reach what is received but not yet fsynced in it. A bad page there kept the device from opening, and failed writes too.
A running device now writes such a page again from memory. Opening gives it up if the spare can be read and has every confirmed write, which the note of the log's length now tells. Otherwise it is an error as before, since the disk may recover.

**Options.** A node's way, which fills the rest of the page with zeros, would leave confirmed writes with one copy.

**Test.** `spares::a_bad_sector_at_the_end_of_the_commit_log…` and `a_bad_sector_beyond…`, `a_bad_sector_is_not_given_up…` in `crates/store`.
