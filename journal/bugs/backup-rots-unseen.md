# A backup rots unseen, and one bit can cost a space

**Found by** a model reading the journal, and one testing backups, in 0.9.0. **Fixed.**

**Symptom.** No run read an old pack. One flipped bit in the block with a space's grants restored 0 of 100 sound objects. A damaged list of blocks
outlasted `--full`.

**Cause.** Only `verify` and a restore read the bytes, the grants had one copy, and a pack counted as lost only by its length.

**Fix.** Each pack has a moment in the week, by the hash of its number. The first run after that reads it with its payloads, and the next takes again what is
damaged. Members and purges have a copy in `spares/`. A second block in the same pack was not chosen, since both would hang on one list.

**What failed.** At first, pruning gave a rewritten pack spares of its sound blocks only. A second tester lost 100 of 100 objects that way. Pruning
now takes a damaged block from its spare.

**Cost.** The whole backup is read once a week, after the runs' own work. It came before at first, where after a week's outage it would have held back
all that was new. **Left:** objects have no
parity, so damage in the last week before a disaster loses its block.

**Tests.** `backups::damage` in the simulator.
