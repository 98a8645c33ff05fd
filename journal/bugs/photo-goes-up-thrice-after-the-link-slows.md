# A photo goes up three times after the link slows

**Found by** a model testing devices on thin links.

**Symptom.** After a fast link had slowed to 24 kbit/s, 300 KB went up for a photo of 120 KB, to all three owners. It was saved after 105 s instead of 43 s.

**Cause.** The device still went by the old rate, and handed the whole photo to its socket in pieces of 64 KB. Two waits then ran out. The node gave up on a source that had completed no piece in 20 s, and one took 22 s. The device took its offer for forgotten 15 s after it had handed over the last piece, although that was still crossing.

**Fix.** A node gives a device 30 s, which covers the longest piece on the thinnest link. The device counts from when the upload was last on its way.

**What failed.** The device's wait was the first guess, and mending it alone changed nothing in the simulator. Mending the node's alone still sent the photo twice over real sockets.

**Test.** `uploads::a_photo_goes_up_once_after_a_fast_link_has_slowed` in `crates/replica` fails without the node's half. The simulator does not show the device's half, so `thin_links/photo_goes_up_again_after_the_link_slows` in `checks/bugs` tests that over real sockets. It runs only when named.

**Cost.** A device that is heard but sends nothing keeps its place at a node for 10 s more.
