# A reader cannot bring back a create-only name

**Found by** a model that ran a variant of the simulator's mixed seeds, in which one fault in four restores the cluster. Two of its first 200 seeds never came to rest.

**Symptom.** After a restore, a device that is no writer holds a saved named object of a create-only type which the cluster has lost. It offers the object for ever and is told `Contested`. The object stays lost until a writer brings it, and the device's `sync` never ends.
That took no more than a reader whose fellow writers are gone, or an author that has been made a reader.

**Cause.** A first put is logged only under a [claim](../../docs/internals/claims.md), and an owner made claims only for senders that are writers, so that nobody else can hold up a name. But a put is permitted by its author's right or by a proof, whoever sends it.

**Fix.** The owner also claims for any other sender, if the put's author may make it or a proof covers it, and the log lacks it. Such a put is about to be logged, so it holds up nothing that it would not take anyway. Upgraded nodes do that for devices of any release.

**The same mistake elsewhere** was looked for in the other two kinds of claim. Those for new types and for an admin's edits already go by the author too.

**Tests.** `returning_names` in the simulator. **Cost.** None.
