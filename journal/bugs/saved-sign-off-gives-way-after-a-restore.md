# After a restore, saved work is refused for the rights of today

**Found by** a model that checked a record of clients' requests on 0.9.0, and by one that followed up leads.

**Symptom.** A create-only sign-off was saved after the last backup. After the restore, another tablet's unsaved put took its name, and the saved one was refused. Likewise five saved orders were refused, because their author had since been given other types.

**Cause.** A node judges what a device brings back by the present rights of its author or sender. A rival put also leaves sooner, since a device offers its outbox at once, and learns what the cluster has lost only by comparing.

**Fix, of a part.** For two minutes after a space is opened, an owner answers `Contested` to new first puts in create-only types. Those that are brought back go first. A full writer of the type could already bring back a displaced put, which then shows as a conflict.

**What is left.** A sign-off still loses if only its author or readers hold it, and they return after those two minutes and after a rival. An owner that restarts forgets the wait. The work of a writer whose grant has shrunk still comes back only through a full writer.

The restored cluster has the same inputs in two stories. In one, the change was saved and lost. In the other, its author signs it today, with yesterday's time. So each rule that takes the first lets a device exceed its rights in the second, unless there is evidence from the time of saving.

| option | why not |
|---|---|
| trust the offer's word that it brings back | the sender sets that flag |
| trust it only in restored spaces, for a while | a demoted device could then write after each restore, and a create-only one could alter sign-offs |
| trust a reader that passes it on | a reader with a former writer's key could write |
| keep the author's heads in the journal when its grant shrinks | that takes a search of the log by author, and does nothing for names |
| a receipt, signed by a node, that the device keeps with each saved change | this is sound, and is the way on. It needs a new format of the devices' stores, and a signature for each save |

**Cost.** Named objects of create-only types are not saved for two minutes after `cluster open`. Other writes go on.

**Test.** `rights::after_a_restore_a_saved_signoff_has_a_head_start…` in the simulator. The case `saved_work_of_a_writer_that_was_given_other_types_does_not_come_back` still shows the rest.
