# A put loses a field that has changed back, with no conflict

**Found by** a model testing writes. A model testing the clients found the same loss where a device's first dial takes over 5 s, so that it takes the put of a pending object as if it were offline.

**Symptom.** All hold *Monday*. The office puts *Tuesday*. An offline laptop then puts *Monday*. The value stays *Tuesday*, and nothing shows that the newest row had something else.

**Cause.** A put writes only what differs from the puts that its device holds.

**Fix.** Each put but an object's first leaves a local note of its time and heads. If the device later stores an older put of that object, it writes a *late side*: an empty change on the note's heads, and on top of that its twin, with the note's time and the values that its row has lost.
A later twin has no effect in any release, and this one, like a put's, [is a side](late-put-loses-unseen.md) wherever it has lost to an older put. A `sync` waits for that change.

| not chosen | why |
|---|---|
| writing the row as an ordinary put | a row that is only stale would win half of the time, and undo edits |
| writing the whole row at once when offline | every repeated import would write a change for each row |
| waiting longer for the dial | a device can be wrong about its network at any time-out |
| dropping the note once the device has caught up | that was built first. It misses an older put that is saved later, as of a second offline laptop |

**What the first fix got wrong,** as a model testing it found. The side was a twin of the missed put. A thrifty tablet that lacked that put behind a photo gave the side an effect, and its next edit counted as having seen the put.
Naming the put as a parent would have made the history straight, and so free of conflicts. And a clock that was ahead took a put for older although it followed the device's own. A batch that failed kept the notes of its unchanged rows, which now go in its own commit. And the row was worked out in the order of the whole history, in which an unseen original moves its twin.
The cases are in `early_sides`, `fast_importers`, `failed_puts` and `reordered_puts`.

A side was also turned down like an app's write, if the type had been dropped and a pin had kept the object. It is now written.

**Left.** A device that unpins the object or drops its type before it has caught up writes no side, until it holds the object again. It gets only heads then, which do not tell a put from an edit. Two cases in `dropped_puts` are expected to fail.

| option | what came of it |
|---|---|
| keeping each object that has been put, as if it had unsaved writes, until a later beat has been reviewed | built. Both cases passed, and so did the simulator's scenarios of names. But an offline laptop that had repeated an import of 5,000 rows and then dropped the type still held all 5,000, in 16.4 MB instead of 3.7. Narrowing is the way out of a full disk, and an importer is what fills one. Objects of a dropped type also stay readable for a beat, or for as long as the device is offline. Taken out |
| the same for a few objects only, or only while the disk has room | not built. It makes the loss rarer, and leaves both it and the readable objects |
| writing a side with the whole row just before | not built. It takes two changes for each such object, on a disk that may be full. And a patch cannot say that the row lacks a field which the unseen put has added |
| reading the history from a node later, without storing it | not built, and it would be whole. It takes writes to skipped objects, and fetches content of types that the app has dropped |

**Cost.** An importer that repeats a stale file after another has put the new one, and before it has heard of that, now causes conflicts. So do two devices that put different fields of a row without seeing each other; both fields still stay.
An unchanged row writes about 100 bytes on the device, which stay for each object, so it can fail on a full disk. Each put that arrives costs a look-up. Only upgraded devices write or show such sides, and a clock that is behind by more than the time between the two puts hides them. One that is ahead by so much causes one for a row that it has put unchanged.

**Tests.** `an_offline_put_of_a_field_that_has_changed_back…`, `a_row_that_is_put_again_after_an_unseen_put…` and the two after it in `names::promises`, whose random histories check late sides too; `dialling_puts/a_put_of_a_pending_order_is_lost_unseen_while_its_first_dial_hangs`.

**Later.** [Since 0.11.0 readers work this out, and only a put that writes nothing leaves a note](put-loses-a-field-once-its-importer-has-ended.md).
