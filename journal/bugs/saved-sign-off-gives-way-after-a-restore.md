# After a restore, saved work is refused for the rights of today

**Found by** a model that checked a record of clients' requests on 0.9.0, and by one that followed up leads.

**Symptom.** A create-only sign-off was saved after the last backup. After the restore, another tablet's unsaved put took its name, and the saved one was refused. Likewise five saved orders were refused, because their author had since been given other types.

**Cause.** A node judges what a device brings back by the present rights of its author or sender. A rival put also leaves sooner, since a device offers its outbox at once, and learns what the cluster has lost only by comparing.

**Fix, of a part.** For two minutes after a space is opened, an owner answers `Contested` to new first puts in create-only types. Those that are brought back go first. A full writer of the type could already bring back a displaced put, which then shows as a conflict.

**What that left.** A sign-off still lost if only its author or readers hold it, and they return after those two minutes and after a rival. An owner that restarts forgets the wait. The work of a writer whose grant has shrunk still comes back only through a full writer.

The restored cluster has the same inputs in two stories. In one, the change was saved and lost. In the other, its author signs it today, with yesterday's time. So each rule that takes the first lets a device exceed its rights in the second, unless there is evidence from the time of saving.

| option | why not |
|---|---|
| trust the offer's word that it brings back | the sender sets that flag |
| trust it only in restored spaces, for a while | a demoted device could then write after each restore, and a create-only one could alter sign-offs |
| trust a reader that passes it on | a reader with a former writer's key could write |
| keep the author's heads in the journal when its grant shrinks | that takes a search of the log by author, and does nothing for names |
| a code under a secret of the cluster | new nodes after a rebuild have no secret of the old ones |
| a proof that the device asks for once its grant shrinks | the grant can shrink while it is away, or after the loss |
| one signature a second for each connection | a device that saves and goes offline has none |

**Fix of the rest.** An owner signs the ids that it calls saved, and the signatures come with the verdicts. The device stores them, and shows one only when a change that it brings back is refused. The node then takes that change as if a full writer had passed it on.

A proof does not outrank a revocation [that its node lacked](revoked-authors-saved-work-stays-lost.md), and does not count for an admin's edits, since the old nodes of a rebuilt cluster can go on signing.

The two minutes stay. Without them both puts are saved, and a saved sign-off gains a rival. They are also all that devices of 0.9.0 have.
But a tablet's digest covers its waiting put, so it differed from the nodes' for two minutes, against the promise of one. The wait now ends 50 s after the last change that was brought back, which is a write too. A crowd that takes longer to return still gets two minutes.
The price is that a sign-off without a proof is refused if its holders return after those 50 s and after a rival.

**Wrong guess.** Proofs were first kept by size alone. A test of retention then found 200 kB of them left after their objects had expired. They now go with their periods.

**What is left.** Only the device that got the verdict has a proof. So work that only readers hold is still refused. So is a change whose verdict was lost and that the feed showed, one saved on a nearly full disk or by 0.9.0, and one whose node has since been replaced.

Without signatures for readers, no node can do it. Let a reader offer a change by an author whose grant has shrunk. In one story it was saved and lost. In the other the author has signed it today, and handed it to the reader. The reader's and the nodes' disks are the same in both, and the second must be refused.
To refute that, name something that a reader holds only in the first story. We know of none but a node's signature. So a fix exists, and [has not been built](#fixes-left-to-try).

**Cost.** Named objects of create-only types are not saved for 50 s to two minutes after `cluster open`. Other writes go on.

**Cost of proofs.** A message of verdicts grows by 67 bytes, and takes a signature on the saving thread. A device stores about 150 bytes for a single save, and up to 8 MiB in a space.

**Test.** `rights::after_a_restore_a_saved_signoff_has_a_head_start…` in the simulator. `rights::saved_work_comes_back…` and `a_saved_signoff_comes_back…` there. `the_head_start_ends…` too, and `device_folders`. The cases `saved_work_of_a_writer_that_was_given_other_types…` and `a_saved_sign_off_whose_holders_return_late…`.

## Fixes left to try

None of these has been built. Each has a cost, and none is ruled out.

| fix | cost, and why it was left |
|---|---|
| a node signs each frame of the feed, and devices store that | a signature every 60 ms for each space, a check and storage on each tablet, and a way through relays and stored runs, which make their frames anew. That is a redesign of the feed, and does nothing for readers on 0.9.0 |
| a reader asks an owner now and then to sign the heads that it has gained | it needs no change of the feed, but a new request, whose load grows with the readers. It misses what came just before the loss, which is what a restore lacks most often |

The operator can now vouch for a reader's refused work, by [restoring from its folder](../devices-folder-as-a-source.md).

## An owner that restarts forgets the head start

A model testing the fixes of restores restarted the nodes just after `cluster open`. A rival's put was saved at once, and the saved sign-off that a reader then brought was refused.

**Fix.** The ledger has the spaces from when they are closed until their wait has ended, and a start begins the wait anew. They are stored at the closing, since the opening is made durable before the node's next turn, and a crash in between would have lost them.
A wait at any start within two minutes of the epoch's time needs no record, but trusts two clocks.

**Cost.** One more write of the ledger for each opening. A node that was stopped within the wait has new names wait for 50 s whenever it starts.

**Test.** `rights::the_head_start_outlasts_restarts…` in the simulator, and the case in `forgotten_head_starts`.
