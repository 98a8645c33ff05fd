# A node that has only an index left never opens

**Found by** the simulator.

**Symptom.** A node was wiped, and an old copy of its index alone was put back. Every start said "it has data, but store/format is missing".

**Cause.** Without `format`, commits counted as data that a new store must not replace. A device's are. A node's only describe its log.

**Fix.** A node without `format`, a log or content starts as an empty one. One that has a log still refuses, since `format` from a backup would make that readable.

**A wrong guess.** It looked like a crash in the making of a folder. A crash at each write of that, on a node and on a device, showed nothing, and is now a scenario.

**Test.** `recovery::new_folders` in the simulator's scenarios.

**The same message, from a mistake of the simulator.** Seed 3779 put an old log alone into the folder of a node that was wiped and not yet started, and then waited for that node. The refusal is right. The simulator now requires it, and wipes the node again.
