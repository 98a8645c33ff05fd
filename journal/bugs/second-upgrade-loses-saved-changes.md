# A second upgrade lost all that was saved after going back

**Found by** a model testing upgrades.

**Symptom.** An operator upgraded from 0.8.0, went back by unpacking its backups over the folders, worked on, and upgraded again. 0 of 500 saved orders were left, on all three owners.

**Cause.** 0.8.0 ignores named segments, copies and packs, and appends to its own file. At the second upgrade those stale files counted from their offsets on, and a stale pack cut or deleted the file that it seemed to replace.

**Fix.** A store gets such files only once it is marked with format 6. So a node's store of an earlier format that has one is refused before anything is written, with the names of the files to move away. `verify` and `cluster restore` open it in the same way.

| other option | why not |
|---|---|
| delete the stale files, as a device does with its commits | they have saved changes too, and if only `format` was put back, all of them |
| move them aside and start | they would keep erased data and disk space for good, and the node would choose between two histories unasked |

**Cost.** Such a node needs an operator.

**Test.** `a_backup_of_an_earlier_format_that_is_unpacked_over_packs…` in `crates/store`, and the case `a_second_upgrade_loses…`.
