# A minute after one owner's death, a backlog of photos stopped the space

**Found by** a model testing nodes.

**How it showed.** An owner had 6,000 saved photos to fetch when another died. At the pledge, saving stopped for 190 s.

**Cause.** The node listed 2,048 missing payloads at most. On overflow it set a flag for "an unsaved change may lack one", which was cleared only when the whole log had been gone through. A pledged node with that flag confirms nothing.

**Fix.** The flag is gone. The node keeps the offset of every record that lacks its payload, by space, and compares the last with the frontier. While it does lack an unsaved change's payload, that one goes ahead of the backlog.

**Test.** `payloads::lacking::a_backlog_of_saved_payloads_does_not_stop_pledged_owners`.

**Cost.** About 50 bytes of memory for each missing payload.
