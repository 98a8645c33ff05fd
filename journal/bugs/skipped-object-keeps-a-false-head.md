# A skipped object shows a change as a head beside its own child

**Found by** a model that checked a record of clients' requests.

**Symptom.** The answer to an edit was lost, another device edited on top, and the type was narrowed away. When the link came back the heads were the edit and its child, for two round trips and 300 ms. They became the child alone with no event, so an app that follows events kept the wrong ones. A pending object showed the same.

**Cause.** An own change is a head until the index is known to cover it. With heads alone the device cannot tell a child of its change from a concurrent edit, where both are right. It guessed the second.

**Fix.** It asks the node before it takes such heads: see [what new heads cover](../what-new-heads-cover.md). A queued change that the feed shows as a head is noted at once, since its child may replace it within the same commit. What heads cover is kept for as long as they stay, although the content goes, and is forgotten if the node says otherwise of later ones. And retiring a change tells of the object if that moves its heads.

**What that first missed,** as a model testing it found: an object that the device had created itself, and that the index did not have yet.

**Three more ways to it,** of which a review found the first two, and reading the code the third:

| when | cause | fix |
|---|---|---|
| The device restarts before the verdict on a batch or a large payload | That the heads cover the change was kept only in memory | It is stored, in the commit that moves the heads. The note has a hash of those heads, so one that outlives a restore says nothing |
| The edit is on a branch of its own, behind more than 16 that wait | The device gave up asking after 16 | It also asks about the latest change of each branch |
| Another head comes, from an owner that has it before the edit in its order | Only the new head's place was asked for, so the edit no longer seemed covered | While there is a note, all heads' places are |

**Tests.** `reads::heads` in `crates/replica`.

**Cost.** The space's stream waits a round trip for each frame that has such heads, and a device on a relay goes to its owner for the answer. A note takes about 130 bytes, and only an object that another device has edited before the verdict has one.
It holds at most 32,768 branches.
