# Parity that was never fsynced is noted as durable

**Found by** the simulator.

**Symptom.** After a kill and a later power cut, `verify` said that an unharmed node had lost 1 MiB of parity.

**Cause.** The kill came between the parity's write and its fsync. The next start found it right in the system's cache, wrote and fsynced nothing, and noted it as durable.

**Fix.** Parity beyond the note is always written and fsynced, even if it is right. Only fsyncing it would not do after a failed fsync.

**Cost.** A start writes the parity that follows the note again.

**Test.** `parity::parity_that_a_kill_has_left_unsynced…` in `crates/node/tests/cluster`.
