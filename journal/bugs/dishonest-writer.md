# A dishonest writer passes on a revoked writer's change, or stops an expiry

**Found by** a model reading the guarantees, and by one testing bad input with a client of its own.

## Passing on

**Cause.** A node takes a former writer's change from a current writer, since that is how saved work returns to a cluster that has lost it.

**Tried.** Taking it only in a cluster that has ever closed a space was built, and passed 112 scenarios of recovery, rights and relays. It was taken out for these two histories.

1. A writer saves a change, which the office receives. All disks are rolled back unnoticed, and the writer is revoked. The office brings the change back, with its own work on top.
2. The writer is revoked, signs that same change afterwards with an earlier time, and the office passes it on.

The nodes' disks and the offer can be the same in every byte. So any rule that refuses the second loses saved work in the first, and any that waits leaves the office out of step for good.

That is a choice, and no proof. The guarantees leave out unannounced rollbacks just as they do dishonest writers, and we would rather keep saved work than an author's name. The office could write the same content itself. Only after an announced restore can no node tell the two apart by what devices hold today.

**Fix.** That rule is back, by the restore epoch: in epoch 0 no writer passes anything on. What it refuses in the first history is not lost. It stays on the office's refused list, and the office offers it again by itself in the next epoch, which begins when the operator announces the rollback.
An admin is still believed on edits of the members and purges, since a revocation that stays lost is the worse harm. After a restore the rule cannot help, so each owner counts such changes by sender, and `cluster status` shows them. [The reasons](../revoked-authors-work.md).

**Cost.** After an unannounced rollback, a former writer's lost work and all that follows it waits for the operator. The counts are in memory, and the log has a warning for each sender.

**Test.** `saving::no_writer_passes_on…` in the node, which was an expected failure. `former_writers::work_that_could_not_be_passed_on…` in the simulator. The case `the_status_does_not_say_who…`.

## Stopping an expiry

**Cause.** An edit, or a new object without a period, holds its period back. A cutoff covers all periods before its end, so the later ones stay too.

**Under the default rule no fix is possible.** One edit in each period holds all of them back, just as honest edits must, and no node can tell the two apart.

**Under `--even-if-edited` two fixes are left to try.** Neither is built.

A cutoff could skip a period. But digests cover the live periods, so every replica has to drop the same ones. One of 0.9.0 that ignores such an edit never agrees again, and one that takes it as critical stops serving the space. Either way all would have to upgrade together, which no release has asked for. That is a cost, and no proof.

Refusing new objects without a period, once that is due, would end the wait under `--even-if-edited`. But it refuses the work of every tablet that was offline when the rule came, and one of 0.9.0 cannot sign that again.

**Test.** `a_writer_that_feeds_the_undated_period…` in the rules is expected to fail.
