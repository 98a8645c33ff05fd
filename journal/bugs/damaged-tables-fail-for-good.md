# Damaged tables fail for good

**Found by** a model testing apps.

**Symptom.** After a bad sector in SQLite's log, or one flipped bit in its schema, no table of the space could be queried, kept or dropped, across restarts.

**Cause.** Only `SQLITE_CORRUPT` and `SQLITE_NOTADB` counted as damage. A schema that names the module `dts5` gives the same code as an app's misspelt statement.

**Fix.** A failed read is damage, and so is any refusal of one of our own statements. An app's definition can be at fault too, as when two types differ only in letter case, and that must not cost the database. So a new definition is first tried on an empty one in memory. An unreadable `tables.json` counts as missing. A wipe of erased rows that fails is tried again, where it used to wait for the next opening; that has no test.

**Test.** `a_database_whose_schema_makes_no_sense_is_made_again`, and the cases `a_bad_sector_in_the_databases_log_ends_all_queries` and `a_damaged_database_can_be_neither_queried_nor_dropped`.

**Cost.** A passing I/O error makes the tables afresh.
