# What new heads cover

**Problem.** Heads come without their changes for skipped types, in a comparison, and when they run ahead of content. The device then cannot tell whether they cover a change in its outbox, or, after a restore, the content that it holds. Either guess is sometimes wrong:
[a false head](bugs/skipped-object-keeps-a-false-head.md), or [heads that leave out what is held](bugs/heads-behind-held-content-after-a-restore.md).

| option | why not |
|---|---|
| Show the node's heads alone | It hides an unsaved write. |
| Have the feed say which of the device's changes its heads cover | Frames are made once for all devices. |
| Wait for verdicts before subscribing | It costs every return a round trip, and says nothing of a change that is saved during the catch-up. |
| Store the new heads, and show the old ones until the doubt is over | The old ones would have to be stored too, and content that arrives meanwhile would lie beyond them. |
| Keep the one tree's heads out of the index until then | The digest, the cursor and the feed's brief names all rest on the index being exactly where the node thinks. |
| Wait for the verdict and a barrier, without asking | The object would stand still for as long as an upload takes. |
| **Stop the inbox, and ask** | Chosen. The index is always a state of the feed, so a crash or a cut needs nothing new. |

**The question** is where some changes lie in the node's order. Heads that a node has given cover a start of its order of that tree, so a change is covered if it lies no later than the last of them. That takes one lookup for each change, where ancestry would take a walk of any length.
The answer passes the stream and its credit, since a stopped inbox gives no more credit. For the same reason it is sent even if the session has ended.

**When it is asked.**

- For queued changes, whenever another device's head arrives without its change. The oldest 16 are asked about, and more while those turn out to be covered. So are the latest of each branch, which alone decide the heads.
- For refused changes, once after each opening, when their object's heads move. For their lost parents, at every such move.
- For held content, only where the feed may not go on from the device's own state: in a comparison, while the digest differs, after a sample, or in a new era of the cluster until the digests have matched. Asking always would send about 100 bytes up for each 40 that come down when heads run ahead on a thin link.

**Wrong guess.** That the map's version tells a device of a restore. It changes for other reasons too, and would have sent whole crowds from their relays to the owners. Only the era within that version does.

**Cost.** A comparison sends about 100 bytes for each held object that has changed, and waits a round trip for each 1,024 of them.
