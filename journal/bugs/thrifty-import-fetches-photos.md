# An import on a thrifty device fetches large payloads after an outage

**Found by** a model that stopped the processes of tests at random.

**Symptom.** The nodes were silent for a few seconds while an import caught up. Once they were back, the device fetched a photo that its pace holds back.

**Cause.** While it has no connection, the command looks for a denial with syncs of a second each. The one that met the new connection moved payloads, as any sync does.

**Fix.** At a thrifty pace it asks only if the status already shows a denial. A read barrier would move nothing, but does not tell a denial from an outage.

**What is left.** A device that was shut out, and has just been granted a role again, can still move payloads for that second.

**Tests.** `puts::a_pending_object_takes_no_import…` and `commands::an_import_on_a_revoked_device…` in `crates/cli`.
