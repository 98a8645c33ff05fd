# A snapshot that is copied over a folder is taken for a restart

**Found by** a model testing the fixes of restores.

**Open.** With no `--recover`, and no restart since the snapshot, `cp -a` keeps the inode of the start's mark, and so its birth time. Nothing closes, and a revoked device saves again.

The mark's change time would show `cp`, but `chown -R` moves it too, which some container platforms run at each mount. Making the mark anew at a clean stop and now and then would narrow the gap, and has not been tried.

**Test,** expected to fail: `snapshots_that_are_copied_over_the_folders_close_the_spaces` in `crates/cli/tests/restoring`.
