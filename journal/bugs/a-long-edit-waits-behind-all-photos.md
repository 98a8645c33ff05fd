# A long edit waits behind all photos

**Found by** a model testing devices on thin links.

**Symptom.** At 2 Mbit/s, an edit of 18 KB and a tiny one after it had not come after 70 s, while the device widened to 100 photos in another space. They were not saved behind the device's own photos either.

**Cause.** Anything over 16 KiB is a large payload, and those shared three queues, each in order of arrival: the 64 offers of a space, the fetcher's queue for a connection, and the source's answers.

**Fix.** Payloads of one space and type and of about one length have a share, and shares get equal bytes. Places among the offers are kept for shares that have none. A payload of up to 64 KiB is
asked for beyond the window, and answered ahead of a part that is twice as long, since two chunks take 100 s on the thinnest link.

Putting the shortest first throughout would starve a video behind thumbnails. A turn for each chunk would leave a node that copies 2,000 spaces with as many partial files, so a turn is a payload or 2 MiB.

**Test.** `uploads::a_long_edit_does_not_wait_…` and `a_video_does_not_wait_…` in `crates/replica`.

**Cost.** Large payloads of one type but of different lengths are no longer saved in the order of writing. An edit still waits for the 64 KiB or so of short payloads that are already asked for, and behind a backlog of its own type and length.
