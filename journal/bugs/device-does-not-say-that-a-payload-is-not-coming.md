# A device that waits for a lost payload shows no problem

**Found by** a model testing the operator's tools.

**How it showed.** A restore had lost one photo, which no device had either. A new device had it as pending, its `sync` timed out, and its `problem` stayed empty.

**Cause.** "The node is not sending" was said only if no bytes at all had come between two looks. Each new try brought some: the change again, and the word that its payload is missing.

**Fix.** The device also says so while it still misses a payload for which it has left a node.

**Left as it is.** That `sync` cannot return, since it promises the content, and an object that is not held cannot be deleted. It returns once a device brings the payload back, or the type is deselected.

**Test.** `payloads::lost::a_device_that_waits_for_a_lost_payload…` in the simulator.

**Cost.** None.
