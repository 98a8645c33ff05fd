# A return just after a box's restart keeps an old goal

**Found by** a shorter shift change, in which over a tenth of the tablets had their work orders only at the end of their returns, after 30 s. The median was 1.4 s.

**Cause.** A return that begins at an old cut has its goal [moved](../order-of-returns.md#an-old-goal) once the box has caught up. A cut counted as old if the box did not know it to be current within the last second.
A box that has just started has time zero for that, and its clock is under a second when its tablets come back. So no goal moved, and no type was current before a second round.

At full size this was mostly hidden, since a long round moves its goal to the last cut within 4 s anyway, to share it. A box that needs longer than that to catch up would show it there too.
That may be why work orders took 52 to 110 s on slow machines, but those runs were not traced.

**Fix.** A box that has never been current is behind.

**Left as it is.** After a restart, a box guesses a return's length from the bytes of its log, where a skipped change has one byte. So where the carried types are quiet, a long return counts as short: it never rests, and its goal stays.

**Test.** `inside_a_box::a_return_in_the_first_second_after_a_restart_does_not_keep_its_old_goal`.
