# Reports from devices

**The problem.** Three things that an operator has to know exist only on devices: writes that were refused, objects that a restore has lost, and saved work that a restored cluster refuses.
A crew was moved while a sign-off was unsaved. It was refused, and `cluster devices` showed the tablet as in step. After a restore that lacked some photos, everything exited with 0 and was healthy.

| how a report travels | result |
|---|---|
| as an object in the space | it would be saved three times and sent to every member as a stub. A reader or a revoked device cannot write one |
| in each heartbeat | 40,000 idle devices would pay for nothing, and the sockets' threads would have to pass heartbeats on |
| to an owner, on a connection of its own | a device on a relay would need a second connection |
| in the subscription, and in one message when it changes | chosen. It joins the sighting that every node, relay or not, already keeps of each session |

**Cost.** A subscription grows by 7 bytes while all counts are small. An idle device sends nothing more, and neither does one whose writes are saved at once: unsaved writes are told only when the oldest has
waited 10 s, or when the subscription has already named some. A node's entry grows by as much. `cluster status` asks each node one more question, and reads all entries only if some device reports a loss.

**A revoked device has no session,** and that is where most refused writes are. Our first plan was to let it mention them in its other spaces, but a device may have no other. It asks again every 45 s anyway.
So a node that turns a subscription away notes its report, if some grant has ever named the key. Strangers still leave no trace.

**A dropped stub is often not lost.** After a restore, a tablet that skips photos usually connects before the one that holds them. A plain counter would stay too high for good. So the device stores the ids, and
takes one off when the index has it again. That costs a look-up in a small map for each new tree.

**Lost edits of stubs.** When a stub's heads move, the device cannot tell back from forward. It keeps the heads that are replaced between a restore and the next match of all digests, and asks the node for their places, 256 at a time.

| option | result |
|---|---|
| ask only about what a comparison moves | nearly every such move is a loss, so it is cheap. But it misses an object that was edited again before the device returned, which the busiest all are |
| ask about every move | 64 bytes up and a look-up on the node for each. A tablet that returns a day after the restore would send over 100 MB |
| ask before the heads are applied, as for held content | needs no stored record. But a lost edit can come back at any time under later heads, so a busy object would hold the stream up for a round trip at every beat, for good |
| keep 4,096 moves of the feed and 65,536 of comparisons, and ask once the digests match | chosen. It takes one table, and one growing pause between passes over the trees that have moved again |

**What cannot be told** is which batch a lost change was in, since changes do not say. The lost half of a batch is counted as a lost object or edit. A batch that is still in its author's outbox is offered again whole.

**Reports decide nothing.** Any member can claim anything, so they do not count against health and raise no alert.
