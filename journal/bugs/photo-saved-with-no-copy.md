# A change was called saved with its payload on no node

**Found by** a review of the pledges, and shown on real processes by a model testing the voting rules. The manual listed it as an exception.

**How it showed.** Only the owner that two pledged ones left out got a photo's record. The two then lost their disks in turn, each whole again by the other's note. The third came back, the payload was given up, and the tablet, which still held it, was told "saved".

**Cause.** As in [the photo with one copy](photo-saved-with-one-copy.md): the record stood for the bytes.

**Fix.** The same. The record is shown, since hiding it would stop the space. The author's repeated offer uploads the payload again, and is answered once two owners hold it. So the author is never told "saved" without the payload. The guarantees keep an exception for what other devices see meanwhile, and [the design](../payloads-and-saving.md) says why.

**Test.** `payloads::verdicts::a_payload_that_both_pledged_owners_lose_in_turn_comes_from_its_author`.
