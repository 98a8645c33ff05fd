# `verify` calls a node without parity sound

**Found by** a model testing restores.

**Symptom.** With the parity deleted or overwritten, `verify` exited 0.

**Cause.** It read parity only to mend a record. And parity follows the log by 2 s, so nothing told a lost part from one not yet made.

**Fix.** The index notes how far the parity is durable. `verify` checks every stripe up to there, and `--repair` lowers the note, so that the next start makes the rest again. A start now goes on from the note too: a power cut could tear inner
stripes of a sweep and leave its last, and those then waited a day for the scrub.

A folder of 0.7.0 has no note, so there every stripe up to the last sound one is checked.

The last stripe is written again as it grows, and a power cut may tear that. `verify` first excused it whenever the log was longer than the note, and so missed damage to a node that was stopped just after a write.
The file `parity/growing` now says durably that a rewrite has begun, and only such a one is excused.

An index that was built again had no note until the next write, so `verify` missed all loss of parity on an idle node. Such a node now covers its last stripes again, which makes the note.

`verify` once missed deleted parity in 24 runs of a case that stops the node seconds after its start. That was not repeated. Most likely the first parity was written and not yet noted, and the folder is then that of a node that was stopped a moment earlier.

**Only a note** for whole stripes that are cut off the end of the parity in a folder of 0.7.0. That folder is, bit for bit, the one of a sound node that was stopped before its parity had followed its log. Failing would stop the backups of sound nodes, so `verify` says what it sees, does not call the folder sound, and fails only with `--strict`. The next start makes the parity.

**Cost.** `verify` reads the log once more. The job that adds parity makes one more small fsync, at most every 2 s.

**Test.** `parity::verify_…` in `crates/node/tests/cluster`.
