# A wiped owner spent its room on third copies, and never got ready

**Found by** a review of the rule for payloads, and shown on real processes.

**How it showed.** Two videos were too large for one co-owner, so the wiped node had to hold them. Its copy brought 50 photos first, which both co-owners had, and the second video no longer fitted.

**Cause.** A node learns its needs copy by copy, and nothing gave room back.

**Options.**

| option | why not, or why |
|---|---|
| Fetch no payload until all needs are known, and then second copies first | Every refill would lose the payloads that come with a copy, and ask about each one. A dead peer of another space would put it off for good |
| The same, only where the room looks tight | Nobody keeps the sum of a space's payloads, and the size of a peer's folder is far too much in a large cluster |
| **Give up third copies once a needed payload finds no room** | Chosen. A refill that fits is untouched, and it also serves a node that has only restarted |

**Fix.** `node/src/payloads/third_copies.rs`. The node asks both co-owners which of its payloads they keep, and gives up enough of those that both name. Deleting on another's word has two dangers.
Two nodes could each rely on the other, so a node names nothing while it is asking. And a co-owner could lose the payload and then be excused on this node's word, so a payload that a peer asks about stays.

**Tests.** `payloads::lacking::a_wiped_owner_gives_up_third_copies…` in the simulator's scenarios, and `third_copies` in `crates/node/tests/cluster`. The model does not have this step.

**Cost.** What is given up was fetched in vain. A node does this only while it is starting, and not during a change of map.
