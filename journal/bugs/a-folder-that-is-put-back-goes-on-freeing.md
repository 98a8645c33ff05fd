# A folder that is put back goes on freeing a space

**Found by** seed 8269 at 6018b555. It was first put down to [the check](checks-that-mistook-deletions-for-losses.md) alone.

**Symptom.** A cluster was put back from folders of different ages. The newest had the only copy of three changes, of a space that had just moved away. Its node removed one of them before `cluster restore` had read the folder.

**Cause.** A node that may hold last copies begins to free no space. But this one had begun before its folder was copied, and nothing stopped that.

**Options.** Making no packs meanwhile is simpler, but would also hold up erasures, and the deletions that give a full node its room back.

**Fix.** While a node may hold last copies, its packs omit only what a signed deletion covers. A node that is short of room goes on freeing, since it might otherwise never recover.

**Left.** Such a space is not among `kept_spaces`, so `cluster open` does not wait for it. Its large payloads were removed at the move.

**Test.** `deletions::a_folder_that_is_put_back_stops_freeing…`. Its first version passed without the fix, because it looked at what a power cut would leave, which includes files whose removal is not yet durable.
