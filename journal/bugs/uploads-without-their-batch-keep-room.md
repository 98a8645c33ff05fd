# Uploads whose batch never came kept their room for good

**Found by** a review, and shown by a model testing restores. The manual listed it as an exception.

**How it showed.** Three cameras were switched off in the middle of a batch of photos. The finished ones took 23 of 27 MiB on every node, and a photo of 10 MB found no room in a cluster without a single photo.

**Cause.** Only unfinished files were ever removed.

**Why it is delicate.** A payload comes before its record. A file without a record may be the second copy of a change that a co-owner has logged, or will log on this node's earlier word. No age makes it safe to remove, since a batch on a thin link takes hours.

**Fix.** When a payload finds no room, the node looks for files that no change of their tree names. It asks both co-owners which belong to a waiting batch, then reads both logs, and looks again.
What is left is renamed to an unfinished upload, so it goes only if its room would help, and until then a returning device need not send it again.
The index decides what is named, and not the roll of payloads: a mistake in the roll should cost a missed check, never a file.

**Beside a dead owner** nothing was freed, for fear that it counts on this node's word for a batch that waits there. It cannot: a `Held` counts only while its link stands, at the logging and again at the verdict, and the device keeps its bytes until then.
A change that it has saved is in one of the other two logs. So a node that is pledged, and has not heard the third for 90 s, asks only its partner. That is slack, since the link alone would do once both ends have timed out.
The first version went by the pledge alone. `an_album_that_is_nearly_all_up…` then lost its album to a photo after a minute, as it would with all owners up.

**Tests.** `dead_ends::half_an_album_gives_way_beside_a_dead_owner`, `payloads::uploads::uploads_whose_batch_never_came_give_way…` and `the_second_copies_of_a_batch_that_is_still_arriving…`.

**Cost.** A node without room lists its payloads and looks each up, after a pause that doubles to ten minutes. Nothing is freed in an owner's first 90 s away or while the map changes, nor of an object with over 1,024 changes.
