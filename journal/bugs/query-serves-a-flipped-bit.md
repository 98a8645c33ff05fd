# A query serves a flipped bit

**Found by** a model reading the manual's exceptions. A model testing queries then saw a row left out of a result that said `complete`.

**Symptom.** After one bit of `rows.sqlite` had flipped, "320 Nm" read as "120 Nm", while the object was sound.

**Cause.** SQLite has no checksums.

**Fix.** [Each page has one](../checked-tables.md), in the database and in its log. A page that fails it has the database made again, and the query repeated.

**Test.** `no_flipped_bit_of_the_database_changes_a_result` and `nor_does_one_of_its_log…` in `crates/sql/tests/tables.rs`, and the case `a_query_serves_a_flipped_bit`.
