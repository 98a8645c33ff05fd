# An upload crawls while the links between nodes blink

**Found by** a model testing devices on thin links. No release had it.

**Symptom.** A photo that needs 42 s was unsaved after 120 s if the links between the owners went dark for 2 s in every 6.

**Cause.** Since [an earlier fix](an-upload-stays-with-an-owner-that-is-cut-off.md), a node turned away every unfinished upload after 1 s without a co-owner. The other owners were no better off and did the same. So the device paused for ever longer, and sent again what only one owner had. A long batch fared the same.

**Fix.** The node keeps an unfinished upload for 1 s more, or for twice as long as it has lately been out of touch, up to 30 s. It forgets that after a minute in which no upload was held up. A complete upload was still turned away at once, which was [a bug](an-upload-that-ends-in-a-blink-is-turned-away.md).

**What failed.** A first wait of 3 s sent more to an owner that stays cut off than the earlier fix's test allows. No fixed wait suits blinks of any length, either.

**Test.** `uploads::an_upload_or_a_long_batch_goes_on_while_the_links_between_the_owners_blink` in `crates/replica`. Its three cases took 171, 112 and over 200 s, and now take 49, 42 and 48 s.

**Cost.** An owner that stays cut off is sent 1 s more of an upload, or up to 30 s more just after a blink. That was [a bug](an-upload-stays-with-an-owner-that-is-cut-off-again.md).
