# An upload stays with an owner that is cut off again

**Found by** a model testing records of requests under faults. No release had it.

**Symptom.** An owner lost both others for 17 s during an upload, and again within a minute. The second upload stayed there for 28 s, and 7 MB went up twice.

**Cause.** [The fix for blinking links](upload-crawls-while-the-links-between-nodes-blink.md) had a node wait twice as long as it had last been alone. That is right only if the others were alone too, and the node never asked whether they had been.

**Fix.** The device's behaviour tells. An upload that is offered again 2 s or more after it was turned away has found no better owner. Only then does the wait grow past 2.5 s.

**What failed.** Looking for that return among the uploads that the node had accepted. A node that is alone accepts none, so the long blink of the earlier test took over 200 s.

**Test.** `uploads::an_upload_leaves_an_owner_that_is_cut_off_for_the_second_time…` in `crates/replica`. The blinks take as long as before.

**Again.** After a time when no two owners were in touch, any upload of the next minute could still stay for 30 s. The long wait now belongs to the upload that came back, and no other gets it. So each further upload goes round the owners once if the links go on blinking.

**Left.** That same upload, if its owner alone is cut off within the minute (`uploads::so_does_one_that_was_under_way_then`, expected to fail). A node that is alone cannot tell the two cases apart.
Turning it away at once and keeping it when it returns would stall whenever the other two meet again first, which is likelier. Only a device that asks a second owner while it uploads could tell, and that takes new messages.
