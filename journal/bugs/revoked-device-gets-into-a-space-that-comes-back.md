# A device that was revoked everywhere gets into a space that comes back

**Found by** a model testing backups on real processes of 0.9.0.

**Symptom.** `cluster revoke` succeeded in the middle of a restore. A space that came back afterwards, from the backup or from devices, let the stolen tablet in.

**Cause.** The journal had an entry only for each space that the nodes had at that moment. An interrupted command wrote none at all.

**Fix.** The command first writes one entry for all spaces. It is repeated in every closed space that has no later entry for that device, and a grant from that folder needs `--reinstate`. `cluster repair` applies it to open spaces that have the device as a member. At first it passed over the spaces that it had compared before, as a tester found, since it looked only for new entries of their own.

We first meant to apply it only to spaces that were created before it. That would let two machines' clocks decide who gets in.

**Cost.** If a space's own admin has enrolled the device in a later space, it is revoked there too, and has to be reinstated.

**Test.** `journal::a_device_that_was_revoked_everywhere_stays_out…` in `crates/cli`.
