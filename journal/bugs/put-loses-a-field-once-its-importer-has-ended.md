# A put loses a field with no conflict, unless its importer comes back

**Found by** a review of the known bugs, on real processes.

**Symptom.** An offline laptop puts *Tuesday*. The office then puts *Monday* and *closed*, has that saved, and ends. Once the laptop connects, the job is due on Tuesday, with no conflict.
The same happened if the office unpinned the job or dropped its type. And a clock that was behind hid the conflict of a twin.

**Cause.** Only the writer could reveal what its put had left unwritten, by a change that it wrote later. Both that and the rule for twins compared two devices' clocks.

**Fix.** [Readers work out each put's whole row](../puts-and-conflicts.md#readers-compare-whole-rows), and use no clock. Values and ids are as before.

**Cost.** An offline importer that stops at an older row than another is now a side even if its clock says that it was earlier. A reader parses the puts of a long history once more. A put that writes no longer stores a note of 100 bytes.

**Left.** A put that writes nothing still needs its device and its clock. The journal has the proof.

**Tests.** `names::promises` in `crates/sim`, whose random histories check whole rows, with wrong clocks too; `dropped_puts` in `checks/bugs`; rule D15 of `checks/record`.

**Measured.** Two importers made 1,000 puts each of one row with 52 fields. A third device's first read took 44 ms if one had been offline, and 82 ms if they raced. With 0.10.0 it took 75 and 58 ms. Each is one run on a busy machine, with a test build against an optimised one.
