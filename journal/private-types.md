# Private types

**Problem.** Every member could read all of a space, so a contractor's tablet had its rivals' orders. Stubs make a cure cheap: a type that a device may not read is one that it skips, and the digests still agree.
The work is in closing every way out, and in living with 0.10.0.

| question | chosen | instead of |
|---|---|---|
| What makes a type private? | Its name starts with `private/` | An edit of the members. A restore can lose that, and the type would be public until the journal is repeated |
| How is a right to read stored? | Among the written types, as the name of a period that ended at 1 ms. 0.10.0 parses that, and finds no right to write in it | A new kind of grant, whose holder's changes old tablets would take for invalid. Or the name `read:private/…`, which a user can give to a real type |
| How do old nodes stop? | A critical extension stops owners. Relays never look at those, so a relay now says that it checks permits, and one that does not is sent nothing of a space with a private type | A capability of nodes, which the feed cannot see |
| A grant changes in mid-stream | The session takes the new permit in place, as it takes a new selection | Ending the session. A grant to 500 tablets would start 500 catch-ups |
| What does a tablet store about it? | Nothing: its reach follows from the members that it holds | A stored list, which can disagree with those after a crash |
| When does it drop content? | Once its index has matched a node's | At once. A join sees old grants first, and after a restore the tablet may have the only copy |
| A head is a hash of guessable things | Each change gets an operation id with 62 secret bits. A put's mark has to be the same on every device, so its patch ends in 48 random whitespace bytes | Whitespace alone, which leaves tombstones and short opaque payloads guessable. From a stub alone, one of 1,000 prices and its author among 20 took 8 s to find |

**Checking the request is not enough.** A device can queue a pull, lose the right or subscribe to another space on the same channel, and then get the job's answer. So an answer carries its space and type,
and is opened when it is sent. Purges pass every permit, or a device would keep its own unsaved writes to an erased object.

**The fast path.** A ring's riders share frames by which types they select, and a permit only takes types out of that set. It costs one comparison of a name's start when a track is made, and nothing for a frame.

**What is left.** A tablet of 0.10.0 does not salt its writes, and they [need no mark](bugs/an-old-node-serves-an-unmarked-private-type.md).
