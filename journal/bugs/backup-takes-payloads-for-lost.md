# A backup takes payloads for lost, or sound nodes for dead

**Found by** a model testing backups on real processes, in 0.9.0. **Fixed.**

**Symptom.** A space moved during a run, which exited with 0 without 50 of 60 photos. After a `--full` run was cut off, later runs never fetched 10 of
12 damaged photos. A second without a network failed a run, and at 200 kbit/s none got anywhere.

**Cause.** A node gave the same answer for "I lack it", "I do not own it" and "I cannot read it", and never sent the map. A lacking payload counted as
stored if it had a file. Each owner got one try, and 30 s for a whole message.

**Fix.** Only a serving owner of a space at rest says that it lacks a payload. Others answer `ChunkInDoubt`, which a command of 0.9.0 cannot parse and
so also takes for doubt. Nodes send each new map. Lacking payloads are always inspected. Doubt brings more rounds, and any moving byte counts as life,
in a restore too.

**Not chosen.** The existing `Failed` reply ends the connection, so one payload at the head of the queue would have starved the rest.

**Cost.** With an owner down and a payload that the others lack, a run fails 20 s later. Nodes of 0.9.0 still give the wrong answer.

**Tests.** `backups::a_run_follows_a_space…`, `a_run_waits_for_a_piece…` and two in `backups::damage`, with their cases.
The first version of the test of a move replaced the owners, and passed without the fix, since a removed node keeps its payloads.
