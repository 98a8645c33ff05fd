# `verify` calls a node without parity sound

**Found by** a model testing restores.

**Symptom.** With the parity deleted or overwritten, `verify` exited 0.

**Cause.** It read parity only to mend a record. And parity follows the log by 2 s, so nothing told a lost part from one not yet made.

**Fix.** The index notes how far the parity is durable. `verify` checks every stripe up to there, and `--repair` lowers the note, so that the next start makes the rest again. A start now goes on from the note too: a power cut could tear inner
stripes of a sweep and leave its last, and those then waited a day for the scrub.

A folder of 0.7.0 has no note, so there every stripe up to the last sound one is checked.

**Left.** While the log is longer than the note, a power cut may have torn the rewrite of the last stripe. So that is reported only if it is missing or cut short, not if it is overwritten. Telling the two apart takes a durable mark before each rewrite, which was not built.
Parity that a folder of 0.7.0 lacks at its end may never have been made. In both cases the next start makes it, whatever `verify` said.

**Cost.** `verify` reads the log once more.

**Test.** `parity::verify_tells…` in `crates/node/tests/cluster`, of which `…is_overwritten` is expected to fail.
