# A worker that is forked during a name lookup never connects

**Cause.** Dials share one lookup for each name, in a table of the process. A fork copied the entry of a running lookup, but not its thread, so its dials waited for ever. It could also have copied the table's lock while that was held.

**Fix.** Each process id has its own table, which is found without a lock. A table for each thread would have lost the addresses last found whenever a dial ran on another.

**Test.** `dial::lookup` in `instep-net` plays both processes by their ids. It makes no real fork, and says nothing of the locks in the system's own resolver.
