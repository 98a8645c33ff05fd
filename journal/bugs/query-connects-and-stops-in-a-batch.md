# `instep query` connects, and leaves the device with half a batch

**Found by** a model testing the command line.

**Symptom.** Right after a `sync`, a query counted 1,242 of the 2,000 changes of a later batch. Exports then had a part of it too.

**Cause.** Only a `GET` could ask to stay offline. A query is a `POST`, and `table` a `PUT` or a `DELETE`.

**Fix.** A request says itself whether it needs the cluster. Going online had also made the device sync its folder, which has to come before any write. So the server now does that alone for such a request.

**Test.** `round_trips::tables_and_queries…` in `crates/cli`.
