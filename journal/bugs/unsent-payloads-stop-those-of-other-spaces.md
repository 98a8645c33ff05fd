# Payloads that are never sent stop those of other spaces

**Found by** a model testing bad input.

**Symptom.** A sensor offered payloads as large as the free disk, and sent none. A photo in another space waited for "room", beside 63 GiB free.

**Cause.** A node keeps room for what is offered, and nothing limited one space's part of that.

**Fix.** An eighth of the spare disk stays open to a space, whatever is kept for others. The first idea was to let a claim give way until its first byte has come. But one chunk defeats that, and an honest upload over a slow link does the same harm.

**Test.** `a_batch_keeps_all_the_room_from_its_own_space_but_not_from_another`, and the case `payloads_that_a_writer_never_sends_stop_those_of_other_spaces`.

**Cost.** An upload that needs over seven eighths of the spare disk can lose its room to other spaces, and then waits like any that does not fit.
