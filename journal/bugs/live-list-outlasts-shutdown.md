# A live list outlasts `shutdown`

**Found by** a model testing apps.

**Symptom.** A waiting query ended 10 s after its device had closed. One whose result depends on the clock gave its old rows at the time-out.

**Cause.** Between runs it slept for four times the last run, the making of tables included, and nothing ended that sleep. A time-out returned the last result.

**Fix.** Closing ends the rest. At most a second of catching up counts towards it, since timing only the statement would let a busy space keep a core catching up. The query runs once more at the time-out.

**Test.** The case `a_live_list_goes_on_waiting_after_shutdown`, and `a_wait_that_times_out_gives_the_result_of_that_moment`.

**Cost.** One more run of a query whose wait times out.
