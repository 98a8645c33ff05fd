# Two scenarios hold only for their seeds

**Found by** [a change that shifted the simulator's timing](device-is-never-sent-the-new-map.md). Each was then run with other seeds.

**`rings::nor_does_a_sync…` showed a bug.** In 7 of 30 seeds a `sync` took 3.0 to 3.7 s, where 3 are allowed. A device counted as widening only from its first page.
But a crowd leaves its rings as soon as it selects more, so 35 of them stood ahead of the bystander in the queue for live frames. A device now counts from its `Select`.
A first try noted that just after the device had been queued, and changed nothing.

One of the 30 still takes 3.04 s. There the simulated node hears nothing for half a second, since the turns that give no output are charged in one lump, and the device changes nodes twice. The test is unchanged.

**`aging::a_long_history_is_joined…` was wrong,** and failed in 6 of 12 seeds.

- The owner that the writer follows has all changes in its history, and does not look for them in the log. The test took for granted that this was neither of the two that it measures. It now keeps the writer at the third.
- In 2 of 18 seeds the second device then asked for a size of frame that the first had skipped while measuring its link. Each size has runs of its own, so four blocks were read again, however long the history is. The test now allows for up to four such runs, and only if they were made. The second or a third device must keep the old bound.
