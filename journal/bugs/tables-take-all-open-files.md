# Tables in many spaces take all open files

**Found by** a model testing apps.

**Symptom.** Under a limit of 1,024, all calls failed once about 230 spaces had been queried.

**Cause.** Each space kept its writer and readers for good, which is about four files.

**Fix.** Only the eight spaces that were used last keep their connections, besides those with a call in progress.

**Test.** `only_the_spaces_that_were_used_last_keep_their_databases_open`, and the case `tables_in_many_spaces_use_up_the_open_files`.

**Cost.** An app that goes round more than eight spaces opens a database for each query.
