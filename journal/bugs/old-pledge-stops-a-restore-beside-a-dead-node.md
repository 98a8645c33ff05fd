# Beside a dead node, restoring one of two pledged owners stopped the space

**Found by** a model testing the core.

**How it showed.** B's backup was taken while A was away, so it was pledged to C. Later C died, and A and B pledged. B was then restored, and waited for C for good. An empty disk would have worked.

**Cause.** A starter passed over any note that was at odds with the pledge on its own disk, since the holder's disk might be the old one. The holder then erased the note.

**Options.** Dropping the pledges whenever a loss is known would mend the documented restore, but not a snapshot that is put back unnoticed.

**Fix.** A holder that is whole has already shown that its note stands, so it says that it is sure, and the starter then takes up that pledge whatever its disk says.

**Tests.** `pledges::an_old_disk_that_is_pledged_to_a_dead_node…` in `crates/node`. The model had listed this wait among the reasons to wait, and now requires that the two go on.
