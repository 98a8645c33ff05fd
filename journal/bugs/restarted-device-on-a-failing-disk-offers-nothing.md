# A device that restarted on a failing disk offered nothing

**Found by** the simulator, in one seed of 100,000.

**How it showed.** A tablet started while its fsyncs failed, and then they hung. Three writes that had been durable for 16 s were never offered. A failing disk is just when its outbox should leave.

**Cause.** A change is offered only once its commit is durable. The outbox does not store which commit that is, so opening took the last one for all. If the fsync at opening failed, and any small commit lay beyond the last fsync, everything waited for it.

**Fix.** Loading asks the store which keys the commits beyond the last known fsync have written. Only those records wait, and those of a long write whose receipt is among them.

**Test.** `dead_ends::a_tablet_that_restarts_on_a_disk_whose_fsyncs_fail…` in the simulator. It also fails if the receipt is overlooked.

**Cost.** Loading an outbox that has changes reads those commits once more, from memory.
