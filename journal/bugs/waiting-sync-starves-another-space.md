# On a thin link, a waiting `sync` keeps another space from its heads

**Found by** the simulator, in one seed of a sweep of 0.8.0.

**Symptom.** A tablet on 20 kbit/s had a `sync` waiting in one space, and was catching up in a second. The second got no frame for 28 s, and its digest had not agreed 64 s after the last fault.

**Cause.** An earlier fix. Heads that have waited 20 s in a quiet space go ahead of all else on the link, and quiet meant 2 s. That fix made a round for which a `sync` waits keep to its content until the space has been quiet for 30 s,
and left the precedence at 2 s. So for 28 s it went to content. The other space's own 20 s only began after that.

**Fix.** Such a round gets the precedence when it turns to its heads, and until then takes turns with the others. The seed's digests then agreed after 47 s.

**Test.** `thin_links::the_content_of_a_waiting_sync_does_not_keep_another_space_from_its_heads` in the simulator. Its first two forms did not meet the bug: the device still had the credit of a fast link, and then it had no cursor, so it pulled.

**Cost.** In those 28 s the `sync` has a share of the link, and not all of it.
