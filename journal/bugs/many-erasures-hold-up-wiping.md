# Frequent or many erasures held up a device's wiping

**Found by** a model testing deletions, and by one testing overload.

**Symptoms.** With an erasure every 6 s, an unpinned object's bytes never went. After 100,000 erasures at once, a tablet used a whole core for minutes and kept the bytes.

| cause | fix |
|---|---|
| All wiping paused for 10 s after a round. The next round's task had come by then, and sorted before copies and merges | Only rounds pause |
| Each step looked for its task from the start, past the removals of all that were done, which is quadratic | Memory has a lower bound for each kind of task. It is the last task that was found, so a rollback cannot hide one |
| A round takes 16,384 tasks, so 100,000 erasures needed up to 13 pauses. This was found by reading | No pause follows a full round |
| Each history took a commit | A step walks up to 32 short ones |

**Cost.** Under a stream of erasures, a type that keeps getting strays is copied more often.

**Test.** `wiping` in `crates/store`, and the cases `…as_long_as_others_are_erased` and `many_erasures…`.
