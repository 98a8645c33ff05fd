# One key makes two objects under retention

**Found by** a model that read the manual's exceptions, and one testing deletions.

**Symptom.** A folder was restored from a copy, and repeated a keyed write offline, a period later or after `keep` had changed. The space then had the object twice.

**Cause.** The period is in an object's id, and the copy cannot know which one its original chose.

**Fix.** The nonce is the same both times. So a node works out the id that a new keyed object would have in each other period, and refuses it if it has that one. A retry then [signs it again](new-object-is-refused-for-good.md) in the original's period, which makes it a twin and moves the edits on top of it.
[Earlier designs](../puts-and-conflicts.md) had the device look, and so wait after each start, or drop the repeat without telling the app.

**Cost.** A node makes one look-up for each live period, about five, for each new object of such a type. At first only keyed ones were looked up, and a model testing that had an old folder renew an erased object before its first sync. The repeat and its edits are listed as refused until a retry.
Devices of 0.9.0 could never save those edits, so they still make a second object. So does a repeat whose original is saved after it, such as one that a device brings back to a restored cluster.

**Tests.** `retention::a_restored_folders_repeat…` in `crates/cli`, and the two cases `…makes_a_second_object…`.

**Why a restored cluster cannot avoid it.** The original is saved and lost, and its holder is away. The repeat then comes to nodes that have no trace of the original, just as if it were the first write. They must save it, since that holder may not exist.
When the original returns, both are saved work, each may have edits, and an id cannot change. Refusing the original would lose its edits. Having keyed writes wait after an opening, as names do, would only move the limit, and stop every sensor meanwhile.
The cause is the period in the id, which the repeat cannot know. A key that ends in `@time` fixes it. It is a stated limit, which [a backup that follows](../a-backup-that-follows.md) narrows to two seconds. `retention::a_repeat_makes_a_second_object_only_if…` in `crates/cli` plays both.
