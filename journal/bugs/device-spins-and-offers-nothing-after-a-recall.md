# A device spins and offers nothing after a recall

**Found by** the simulator, in seed 93,048.

**How it showed.** A device that was connected to a sound owner kept 17 writes unsaved to the end of the run, and offered none. A profile showed it busy in `mark_confirmed`.

**Cause.** Its verdicts had been lost, and a recall named a saved change that followed a batch through three lone changes. Marking goes parents first, and a saved child proves nothing of the rest of a batch.
So the batch's child was left to wait. But its own child was still to be marked, and took it up again, without end. Nothing is offered while marking goes on, and the list of resting batches grew at each turn.

**Fix.** A change whose parent has just been left to wait now waits too, and is offered again. That marks nothing as saved that was not before.

**On real programs.** A model testing the fix wrote chains of lone changes after batches, and lost their verdicts. Before the fix a device hung in 4 of 4 runs, at full CPU and with up to 620 MB. After it, 75 rounds had no stall and no loss.

**Test.** `thin_links::a_device_goes_on_after_a_recall…` runs the seed. A change to the protocol may alter its course, so a scripted story is still wanted.
