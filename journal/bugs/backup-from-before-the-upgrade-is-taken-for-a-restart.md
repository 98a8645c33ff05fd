# A backup from before the upgrade is taken for a restart

**Found by** a model testing the operator's tools.

**Symptom.** The backups that an upgrade calls for were put back with `tar`, and the nodes started without `--recover`. Nothing closed, and a device that had been revoked since saved a write.

**Cause.** A folder of 0.7.0 has no mark whose birth time would give a copy away, so it looked like the upgrade itself.

**Fix.** Where there is no mark, a ledger that was last written before it was born shows a copy, since `tar`, `cp -a` and `rsync -a` bring back the time of the last write.

A second model then unpacked the backup over the upgraded folder, whose own mark vouched for it. A ledger in an earlier format beside a mark now shows a copy too.

**Left.** A copy of such a folder into an empty one that keeps no times still needs the flag.

**Cost.** Folders that are copied to new disks at the upgrade need `cluster open`, as they do at any later time.

**Test.** `backups_of_a_release_that_left_no_mark…` in `crates/cli/tests/restoring`; `a_ledger_of_an_earlier_release…` in `crates/node/src/restore/birthmark.rs`.
