# A batch that starts again on the same connection is sent several times over

**Found by** reading the trace of seed 46114 at 6018b555, in which each piece went up twice.

**Cause.** The device matched each answer to its oldest unanswered part. If it took a batch up again while parts of the last try were on the link, there were more answers than parts.
None matched from then on, and each sent the device back to a place that it had long passed.

**Fix.** An answer counts as an acknowledgement of all before it. The device goes back only if one names less than the last, which shows that the node has forgotten the batch. The queue of expected answers is gone.

**Numbers.** In a model of a link that holds 8 parts, a batch of 100 with 6 on their way took 381 more parts. It takes 99.

**Test.** `answers_to_an_earlier_try…` in `crates/replica/src/upload/parts.rs`.
