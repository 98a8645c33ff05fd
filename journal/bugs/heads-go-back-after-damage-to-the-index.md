# An object's heads go back after damage to a device's index

**Found by** [a check of recorded requests](../record-check-of-0.10.0.md) at ad17d811, once, for a named object after one flipped bit. That record is gone. The first cause below fits all that was noted of it, but that does not prove that it was the one.

**Why no seed found it.** The simulator excused any damaged device from never going backwards.

**Causes.** A device drops a damaged entry, and gets it again at its next sync. An object that the index lacks answers `not_held` meanwhile. But there were three ways to show one all the same.

1. A put under its name found no entry, and started the object again. Its heads were then that first change alone, with the put's row and none of the crew's edits. The put failed only for the seconds in which the type was counted again.
2. An unsaved edit was laid over the missing entry, and shown as the only head.
3. If a part of the list of types was lost in both copies, the device got those types as at a join. The feed then brought each history from its start, and objects passed through their old heads. Seed 40 showed that as soon as the excuse was taken away.

**Fix.** The device stores which types have lost entries, until its index has matched a node's. In those, an object without an entry is not shown and takes no put, unless it starts in the outbox and has no name. Damage to both copies of the list of types counts as a lost commit, so all reads wait for that match.
The first try did so only if a space had no type left. Seed 40 still failed, since the types that had changed lately were in a sound run.

| option | why not, or why |
|---|---|
| Treat every incomplete index so | A device that has never synced may put under names, and read them |
| Count the whole index as outdated | One bad bit would fail all reads of a tablet that is offline |
| Keep the sound half of the entry as a witness | A lost block takes a range of keys, so nothing says which objects it had |
| **Note the type** | Chosen. It is one more name in an existing table, and memory alone would not outlast a restart |

**Cost.** A damaged device that is offline cannot put under a new name in that type, and does not show its unsaved named objects there, until it has synced. Those writes stay queued, and are saved.

**Tests.** The three of `lost_entries::…` in the simulator, each seen failing. Every seed now checks that a damaged device does not go backwards.

## A head beside its own ancestor

The same check saw that once, and it was mended without a test. `on_demand::a_kept_write_that_the_restored_heads_cover…` has been added since. It fails if a kept write of an earlier era is offered again whatever the heads cover.
