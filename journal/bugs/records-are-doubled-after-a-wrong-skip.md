# An interrupted `import --records` gives a wrong `--skip`, or none

**Found by** a model testing the commands.

**Symptom.** After `device run` was killed, doing as the message said imported 2,000 records twice. Ctrl-C during `--wait` said nothing at all, though every record was in.

**Cause.** A batch whose answer was lost counted as not made. The summary was printed only after the wait.

**Options.**

| option | why not |
|---|---|
| print both bounds | the user has to find out which holds |
| compare counts, or search for the batch's first record by author and time | other writers, equal records and the clock can each mislead it |
| derive keys from the file | importing one file twice on purpose would do nothing |

**Fix.** A batch can carry a key, which is its last write's. The import gives each a random one, and sends the batch again to the next host. Both bounds are printed only if a signal comes while a batch is in doubt.
An interrupted wait says that all is stored.

**Cost.** One stored key for each 2,000 records.

**Tests.** `handing_over::records_are_imported_once_although_answers_are_lost`, `meanwhile::an_import_that_is_interrupted_as_it_waits…`.
