# A device on a thin link is sent to a relay that has left the space when it arrives

**Found by** the simulator. **Fixed.**

**Symptom.** A tablet on 20 kbit/s, with round trips of 4.8 s, got the right digest after 84 s, where 79.5 s are promised. Nothing was lost or wrong.

**Cause.** In the middle of a catch-up, an owner handed the tablet on to a relay. The redirect waited 5 s behind data, and the dial took 10 s more. By then the relay no longer served the space, and sent the tablet back.

**Fix and test.** The same as for [a device that is handed back and forth](device-on-a-long-link-is-handed-back-and-forth.md): it stays until its digests match.
