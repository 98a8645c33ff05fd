# A device whose store fails all but stops offering its outbox

**Found by** a test that failed now and then under emulation: a device whose folder is removed still has to save its outbox. It was first taken for slowness, and the test's wait was loosened. That was wrong.
Under `qemu-x86_64` on two cores it failed every time, and the nodes' counts stood still for a minute.

**Cause.** When a commit fails, the space goes back to its last commit and rests, for a pause that grows. Offers rested too. After each pause the device offered one window, subscribed, failed to store the first frame, and rested again.
On a fast machine the whole test's outbox left before the first failure. A node that asks a backlog to wait, or a thin link, shows the fault at any speed.

**Fix.** Only the subscription rests. Offers go on unless they have failed themselves. The outbox is all that such a device can still rescue.

**Wrong guess.** Failing fsyncs do not show it, since the device then does not subscribe at all. It takes writes that fail, which the simulated disk could not play.

**Test.** `dead_ends::a_tablet_whose_disk_fails_for_good…`: 2 MB at 1 Mbit/s within 30 s.
