# `verify` calls a node without parity sound

**Found by** a model testing restores.

**Symptom.** With the parity deleted or overwritten, `verify` exited 0.

**Cause.** It read parity only to mend a record. And parity follows the log by 2 s, so nothing told a lost part from one not yet made.

**Fix.** The index notes how far the parity is durable. `verify` checks every stripe up to there, and `--repair` lowers the note, so that the next start makes the rest again. A start now goes on from the note too: a power cut could tear inner
stripes of a sweep and leave its last, and those then waited a day for the scrub.

**Left.** The last stripe is not judged while the log is longer than the note, since a power cut may have torn its rewrite. A folder of 0.7.0 has no note until it has logged something under 0.8.0.

**Cost.** `verify` reads the log once more.

**Test.** `parity::verify_tells_of_lost_parity…` in `crates/node/tests/cluster`.
