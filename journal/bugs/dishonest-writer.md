# A dishonest writer passes on a revoked writer's change, or stops an expiry

**Found by** a model reading the guarantees, and by one testing bad input with a client of its own. **Open.**

## Passing on

**Cause.** A node takes a former writer's change from a current writer, since that is how saved work returns to a cluster that has lost it.

**Tried.** Taking it only in a cluster that has ever closed a space was built, and passed 112 scenarios of recovery, rights and relays. It was taken out for these two histories.

1. A writer saves a change, which the office receives. All disks are rolled back unnoticed, and the writer is revoked. The office brings the change back, with its own work on top.
2. The writer is revoked, signs that same change afterwards with an earlier time, and the office passes it on.

The nodes' disks and the offer can be the same in every byte. So any rule that refuses the second loses saved work in the first, and any that waits leaves the office out of step for good. Only a node's signature on each change that a reader receives would tell them apart, and devices of 0.9.0 keep none.
The harm of the second is a wrong author, since the office could write the same content itself.

**Test.** `saving::no_writer_passes_on…` in the node is expected to fail.

## Stopping an expiry

**Cause.** An edit, or a new object without a period, holds its period back. A cutoff covers all periods before its end, so the later ones stay too.

**Why no cutoff can skip a period.** Digests cover the live periods, so every replica has to drop the same ones. One of 0.9.0 that ignores such an edit never agrees again, and one that takes it as critical stops serving the space. Either way all would have to upgrade together.
Nor would it help under the default rule, where one edit in each period holds all of them back, just as honest edits must.

Refusing new objects without a period, once that is due, would end the wait under `--even-if-edited`. But it refuses the work of every tablet that was offline when the rule came, and one of 0.9.0 cannot sign that again.

**Test.** `a_writer_that_feeds_the_undated_period…` in the rules is expected to fail.
