# A query sees half of the device's own batch

**Found by** models testing apps and recording clients' requests.

**Symptom.** Batches moved stock among 20 bins, and about one `SELECT sum(...)` in ten gave another total. So did half the pages of `GET contents`. A query also showed a refused sign-off with `unsaved` = 0, and called 5,000 of 5,001 rows complete.

**Cause.** One answer was read at several moments. The store has no snapshots, so each row was read as it was just then, the flag `unsaved` later than its value, and the status before the wait for the tables' writer.

**Fix.** `Driver::read_whole` repeats a pass until no write, refusal or change of the selection has taken effect during it. Once passes stop getting shorter, the app's changes wait for a last one. Queries, `GET contents`, `list`, `entries` and `conflicted` use it. A query reads the status in that pass, and its reader takes its snapshot before the writer's lock is free.

**What else was weighed.**
- One SQLite transaction for all passes, with every commit whole. Taking the snapshot under the lock needs neither: a reader sees only the end of its own catch-up.
- Counting `Refused` events in the driver. That was the first guess, but they are told only once durable, which is later than reads see the refusal. The replica counts where it takes a change back.
- Holding writes from the third pass, whatever its length. After a table of 10 s is made during a first sync, that pass could take seconds.

At first all of `conflicted` was one pass. Its limit does not bound its search, and a model testing the fix saw a write wait 2.8 s beside 100,000 forked objects. Now only its finds are read again at one moment, so it can miss a conflict that arises during the search.

`changed` needed nothing. A page that is not full ends on a step that finds no news, so it has listed again whatever changed while it was read.

**Test.** `a_read_that_has_met_a_write_or_a_refusal_is_made_again` and `queries_and_lists_see_each_batch_whole…` in `crates/sql/tests/tables.rs`, and the cases `a_query_sees_half…`, `a_query_shows_a_refused_write_as_saved`, `a_query_calls_part_of_a_table_complete` and `page_of_contents_has_half…`.

**Cost.** Beside a writer that never rests, a page of a list is read three times, and the writer waits for the third. That wait grows with the page, and was not timed. There is one gate for all spaces, so writes in the others wait too.
