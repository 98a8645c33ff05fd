# After a power cut, a table has rows of objects that the device does not know

**Found by** a model testing the clients.

**Symptom.** Changes were arriving, a query ran, and the power was cut within a second. Afterwards up to 111 rows were of objects that gave `not_found`, in a result that called itself complete.

**Cause.** The device is fsynced when the list of changed objects is read. The rows are read later, and can show newer changes. SQLite fsyncs a large commit, so the table was ahead of the store, and no cursor would list those objects again. The design had only thought of a table that is behind.

**Fix.** The one function that commits rows first has the device fsynced.

**Cost.** A second fsync for a query that finds changes, if more have arrived since the first.

**Test.** The case `a_table_keeps_rows_that_a_power_cut_has_taken_back`, which failed three times of three before.
