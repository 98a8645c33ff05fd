# A revoked tablet's photos were refused at three a second

**Found by** a model testing the fixes to a device's full disk.

**How it showed.** A tablet had 600 photos when it was revoked. With a round trip of 200 ms, 214 were refused after a minute, and it could not leave the space meanwhile. 0.7.0 took 4 s.

**Cause.** Offers of large payloads are paced, so that they cannot fill a thin link. Only a saved one let the next go at once. No payload went up either, so the link's rate stayed at its first guess.

**Fix.** A final refusal lets the next go too (`replica/src/links/pace.rs`). That offer is never repeated, which is all that the pace guards against.

**Test.** `access::a_revoked_devices_photos_are_refused…`.

**Cost.** None.
