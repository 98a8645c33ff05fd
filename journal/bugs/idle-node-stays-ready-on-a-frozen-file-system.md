# An idle node stays ready on a frozen file system

**Symptom.** After `fsfreeze`, a node that had nothing to write stayed ready. Its first write showed the stall, and nothing was lost.

**Cause.** An idle node tries its disk with the fsync of a clean file, and that returns on a frozen file system.

**Fix.** It also removes a file that does not exist. Linux takes the file system's write lock before it looks up the name, so the call waits for the thaw, and fails
on a file system that has become read-only. We had first thought that only a probe which writes could tell, and had left the bug so as not to write every 2 s.

**Test.** `ailing_nodes/an_idle_node_stays_ready_on_a_frozen_file_system` in checks/bugs.
