# A bad sector or a quota under `api/address` fails every command

**Found by** models testing damage and full disks.

**Symptom.** Every command, `device run` too, failed with "cannot write api/address". The unsaved writes were neither read nor offered.

**Cause.** A host overwrites that file in place. The system first reads the page, and btrfs charges an overwrite to the quota.

**Fix.** A file that cannot be written is replaced. If that fails too, the host serves without it, and keeps trying. It also replaces the file if that turns unreadable.

**Cost.** While the file cannot be written, other commands wait for the host to end.

**Test.** `handing_over::a_device_is_served_although_its_address_cannot_be_written` in `crates/cli`; `device_disk/bad_sector_in_the_address_fails_every_command` in `checks/bugs`.
