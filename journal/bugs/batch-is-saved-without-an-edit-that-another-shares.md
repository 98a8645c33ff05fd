# A batch was saved without an edit that another batch shared

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** Two threads each wrote a batch that closed the same order on the same parents. One batch also had a photo, and the other a sign-off. In about one pair of ten, the sign-off was saved at once while the order stayed open. If the photo's batch was then refused, it stayed so.

**Cause.** Two equal edits within a millisecond are one change. The second write found it queued, and left it out. But a change is in one batch only, so nothing tied the second batch to it.

**Options.**

| option | why not, or why |
|---|---|
| Join the two batches | The first may be offered already, and together they may pass the limits |
| Share a change only between writes that stand alone | It keeps a rule that no app can use, since a millisecond later the edits differ anyway |
| **Sign the second edit a millisecond later** | Chosen. Each write then has changes of its own, and the search for a repeat's followers goes |

**Fix.** `make_unique` in `replica/src/outbox/write.rs`. It covers [joins of many heads](edit-of-many-heads-waits-for-another-batch.md) too.

**Tests.** `leases::two_batches_with_the_same_edits…` and `alone::the_same_edit_twice…`. Both had asserted the sharing.

**Cost.** One more signature for such an edit. It makes a second head, as it would a millisecond later.
