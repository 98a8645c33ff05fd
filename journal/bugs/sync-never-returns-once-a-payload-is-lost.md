# `sync` never returns once a large payload is lost

**Found by** a model testing suspected bugs.

**Symptom.** A photo's change was shown, and then its author and its only other copy were lost. Every `sync` of a device that selects photos timed out, and nothing named the object.

**Cause.** A node's "missing" means both "not yet" and "never", so the device went on asking.

**Fix.** An owner that has found a payload lost says so beside that answer. A `sync` then fails with `not_held` and names the object. It first gives devices 10 s to bring the payload back, and gets everything else, since a command closes the device when its `sync` fails.

A time-out on the device would need no new message, but could not tell a loss from an owner that is down.

**Cost.** One optional message. It takes both a new node and a new device. The object stays pending until it is erased.

**With over about 1,000** a `sync` still waited. That was put down to the device, which fetches so many at a time, but a trace showed the node: it keeps the keys of only so many, and said nothing of the rest. It now looks for the payload's record in its tree.
The device then has to give all their turn. Where 512 wait, one that has been missed four times is left to the next sweep, and a lost one is no reason to change nodes. A node's word lapses only once the others have had their turns.
It learns of about one in a round trip, so 3,000 take 20 s in the simulator, and would take minutes at 60 ms.

**Tests.** `payloads::lost::a_sync_is_told…` and the one after it in the simulator, and `sync_never_returns_once_an_unsaved_photo_is_lost`.
