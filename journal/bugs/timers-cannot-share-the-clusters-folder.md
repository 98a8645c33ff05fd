# The timers cannot share the cluster's folder, and one command by root stops them

**Found by** a model testing the operator's monitoring, and another testing backups.

**Symptom.** Whoever owned `/etc/instep/cluster`, either repair or expiry failed with "admin.key: Permission denied". After one `space revoke` or `cluster backup --full` by root, each later run of expiry or backup failed until somebody changed the owner back.

**Cause.** Repair ran as root without capabilities, and expiry as `instep`, beside a key of mode 0600. Journal entries, notes and catalogs are made anew with mode 0600 and the caller as owner.

**Fix.** Both units run as `instep`. A file that root adds to a cluster's folder or a backup is given to the folder's owner: `durable::draft_of` does that for every caller, and `RealDisk::for_its_owner` for a backup. Keys stay their maker's. The units also have time limits now, since a oneshot unit that hangs blocks its timer.

**What was rejected.**
- Refusing root, as for a node's folder. That would turn away an urgent revocation, and on the backup's machine only root can read the key.
- Becoming the folder's user. A restore could then no longer read sources that are root's.
- Handing over in every `RealDisk`. A node that runs as root on a volume of user 1000 would give its `.lock` away, and refuse its own folder at the next start.
- Changing the owner after an ordinary `open`. The folder's owner could plant a link, and be given any file. Only what was made with `O_EXCL` changes hands.

**Test.** `crates/disk/tests/owners.rs`, which shows it only as root, and the cases `units_for_repair_and_expiry_cannot_share_the_clusters_folder`, `one_run_by_root_stops_the_hourly_backups` and `one_revocation_by_root_stops_the_hourly_expiry`.
A fourth case had repair's user written into it, so no change of the unit could mend it. It was dropped for the first, which reads the units. None runs under systemd itself.

**Cost.** One `chown` at the upgrade, where the folder was root's.
