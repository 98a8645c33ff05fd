# Any local user can read a device's tables

**Found by** a model testing writes.

**Symptom.** A user who could read neither the token nor the store found a customer's name in `rows.sqlite-wal`.

**Cause.** SQLite makes its files with mode 0644, and their folders had 0755.

**Fix.** `derived/` has mode 0700 before anything is put in it, and gets it again at each opening. The folder was chosen over the files, since SQLite also makes a log and a copy. A query may no longer call `fts3_tokenizer`, which takes a pointer from a parameter; a model reading SQLite's source found that.

**Test.** `no_other_user_can_reach_the_tables…` and `what_is_no_plain_read…` in `crates/sql/tests/tables.rs`, and the case `another_user_reads_a_devices_objects_in_its_tables`.

**Cost.** None.
