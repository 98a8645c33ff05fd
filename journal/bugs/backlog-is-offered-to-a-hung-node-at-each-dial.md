# A backlog is offered to a hung node at each dial

**Found by** the simulator, in seed 56431.

**Symptom.** A tablet could reach only one node, whose disk hung, so that it closed each connection at once. At every dial the tablet offered its twelve unsaved writes again: 293 kB in 25 s, where the simulator allows 200 kB. The writes stayed in its outbox. The seed stops at that check, so its later ones have not run.

**Cause.** A connection that is closed at once counted as a failed offer only on a link that was not thin. This one had 1 Gbit/s, but the device had measured 128 kB/s down and nothing up, and so took it for thin. It never went over to offering one batch at a time. Why the measure was so low is not known.

**Fix.** The device no longer guesses why a connection ended. It adds up the bytes of the offers that were lost since the last verdict, and past 32 KiB a loss counts as a failure. Two flights later it offers one batch at a time.
A thin link that is often cut then does pass for a cluster that saves nothing. That costs it little: one batch is likelier to get its verdict before the next cut than a window is, and that verdict ends the probing.
Asking which lost changes are saved waits for the end of the probing too: that alone cost 32 kB at each dial for 2,000 changes, and the first form of the fix gained nothing there.
Parts are left out, since a node keeps them and says how far it is.

**Test.** `dead_ends::a_backlog_is_not_offered_at_each_dial_to_a_hung_node_on_a_thin_or_long_link` in the simulator. Without the fix its three links moved 82, 129 and 161 kB a minute.
