# A copied log gets its parity late

**Found by** a model testing restores, as a lead, and shown in a test of the node.

**Symptom.** Parity follows a write within about 2 s, but took 8 s for each gibibyte of a copy. One bad sector there meanwhile costs the node another copy of everything.

**Cause.** Each job covered 32 MiB, with a quarter of a second between them, and a copy comes eight times as fast.

**Fix.** While parity is behind, one job follows another at once. Only a failure brings a pause.

**Cost.** One thread reads the log at full speed for that time.

**Test.** `parity::parity_catches_up_with_a_long_log…` in `crates/node/tests/cluster`.
