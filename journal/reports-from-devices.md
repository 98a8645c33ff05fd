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

**What is not counted.**

- A change does not say which batch it was in, so a device that has brought back one half cannot tell that there was another. If the other half was a new object, it is counted as that. Only a batch that is still in its author's
  outbox is known as one, and all of that is offered again.
- When a stub's heads move during a comparison, the device cannot tell back from forward without asking the node about each. So a lost edit of a skipped object goes uncounted.

**Reports decide nothing.** Any member can claim anything, so they do not count against health and raise no alert.
