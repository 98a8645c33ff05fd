# A refused write is saved when the owner that had logged it returns

**Found by** a model checking a record of requests. **Open.**

**Symptom.** An owner logged an edit and was cut off before it had shipped it. The device was revoked, and another owner refused the edit. The first owner came back, and everybody got the edit. Its author went on calling it refused.

**Cause.** Whatever is logged is finished, but a refusal rests on the logs of two owners. The guarantee lets such a write go either way. It does not let it go both.

**Options.** The two owners cannot tell an absent one that logged the edit from one that died just before. So a right answer has to wait for it, or its record has to be undone.

| option | what stands against it |
|---|---|
| refuse only once all three owners have been read | one dead owner would hold up every refusal, and each `sync` behind one |
| wait only if the device has had no verdict on an earlier offer | a device cannot know that after a restart. It would also wait for a [paused owner that has not read the offer](refused-and-discarded-write-is-saved.md), where the refusal is right |
| have each `Ping` name the senders whose offers it is for, and wait only for an absent owner that has named this one | exact, and not yet tried. Both other owners have to keep those names until they have read that log, also across a restart |
| save the refusal, and have it void the record | an owner has a single frontier for a space, and children may be logged on the record |

**Test.** `access::a_write_that_only_an_absent_owner_has_logged…` in the simulator is expected to fail.
