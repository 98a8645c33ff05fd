# A revoked device with a full disk sends its backlog again and again

**Found by** the simulator, in seed 911203 of 0.7.0.

**Symptom.** A device with 500 kB of unsaved writes sent 2 MB in each 25 s, for as long as its disk was full.

**Cause.** A device believes a refusal only once it knows that the cluster has its grant, and it learns that from a subscription. With no room at all it does not subscribe. So it offered
all its writes again after each pause of 10 s at most. Probing did not hold them back, since it took any refusal for a decision.

**Fix.** A refusal that the device cannot believe yet counts as a failed flight. After two of those, one batch goes at a time.

**Wrong guess.** That storing the refusals failed, and had the outbox read afresh. Probing after such a failure changed the traffic by not one byte, and was taken out again.

**Test.** `access::a_revoked_device_with_a_full_disk_waits_quietly` in the simulator. A disk that fills only after the writes does not show it.
