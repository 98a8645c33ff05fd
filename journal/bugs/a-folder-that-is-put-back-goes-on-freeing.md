# A folder that is put back goes on freeing a space

**Found by** seed 8269 at 6018b555. It was first put down to [the check](checks-that-mistook-deletions-for-losses.md) alone.

**Symptom.** A cluster was put back from folders of different ages. The newest had the only copy of three changes, of a space that had just moved away. Its node removed one of them before `cluster restore` had read the folder.

**Cause.** A node that may hold last copies begins to free no space. But this one had begun before its folder was copied, and nothing stopped that.

**Options.** Making no packs meanwhile is simpler, but would also hold up erasures, and the deletions that give a full node its room back.

**Fix.** While a node may hold last copies, its packs omit only what a signed deletion covers. A node that is short of room goes on freeing, since it might otherwise never recover.

**Again.** That only paused the freeing. A model testing suspected bugs opened such a cluster with 0 of 300 saved readings, and 20 s later the node had freed their only copy.
A node that starts from a backup now looks for records of the spaces that it has passed on, in its packs' footers and its segments. It keeps and lists those spaces like any other that it no longer owns, on a short disk too, so `cluster open` refuses.
Listing every space that had ever moved away needed no reading, but would have made `open` refuse after nearly any restore.

**Cost.** Such a start reads up to all unpacked segments. A node cannot tell whether the new owners' folders are older than its own, so it keeps the space even if they are not.

**And again.** The space's large payloads were still removed at the instant of the move, so such a folder had each photo's record and no photo. They now go last: the census makes each file due that names one,
however little of it is dead, and reports the spaces for which none is left. Waiting for the scrub would have kept them, and their room, for a day beyond any erasure's reach.
That costs earlier rewriting of those files, behind erasures, and the payloads' room comes back seconds to hours later. At first a full disk freed them first. It need not, since it packs with its reserve, as for an erasure.
But a model testing that fix showed that a disk whose reserve is taken too then never got its room back. For a while they then went first again, and a copy from that moment lacked them.
Now they never do. A [second reserve](full-disks-free-nothing.md) serves that disk (`full_moves/…`), and if that is taken too the node waits for room (`a_former_owner_without_a_byte_to_spare…`).

**Left.** What the node had freed before its folder was copied is not in the copy, and no order of freeing can change that. A node that learns only from its peers that its disk is old does not look.

**Test.** `deletions::a_former_owner_keeps_large_payloads…`, `deletions::a_folder_from_just_after_a_move…`, and `deletions::a_folder_that_is_put_back_stops_freeing…`. Its first version passed without the fix, because it looked at what a power cut would leave, which includes files whose removal is not yet durable.
