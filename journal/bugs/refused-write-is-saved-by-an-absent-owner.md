# A refused write is saved when the owner that had logged it returns

**Found by** a model checking a record of requests.

**Symptom.** An owner logged an edit and was cut off before it had shipped it. The device was revoked, and another owner refused the edit. The first owner came back, and everybody got the edit. Its author went on calling it refused.

**Cause.** Whatever is logged is finished, but a refusal rested on the logs of two owners. The guarantee lets such a write go either way. It does not let it go both.

**Fix.** An owner names each batch in the `Ping` of its round, so a second owner knows of all that it may have logged. A refusal takes one more round, which asks who has named the batch. If an absent owner has, the verdict is `Undecided`,
and the device offers the batch again later. That covers the limit on types too. [The design](../intents.md) has the options and the argument.

**Tests.** `refusals::…` in the simulator: with each witness, with a large payload, after both other owners have restarted or lost their disks, and after the absent one is replaced.

**Open,** found by a model testing the fix. If the absent owner comes back on an empty folder, the write is refused. If its old folder is put back after that, the write is saved (`it_stays_refused_if_that_owner_then_gets_its_old_folder_back`, which is expected to fail).
Waiting cannot help, since a lost disk may never return. Nor can the others drop what only an old folder has: after a restore, that is how saved changes come back, and no record says which were never saved.

**Cost.** 8 bytes for each batch to each co-owner, and a round trip between owners for each refusal. A write that an owner had in hand when it went away, and that would now be refused, stays unsaved until that owner is back or replaced.
No answer could be right before then, since the others cannot tell whether it was logged.
