# What a call is told when its fsync fails

A failed fsync may have stored all, some or nothing. The device withdrew the waiting writes and said "failed" at once. That was false in two ways:
a write came back if the withdrawal never reached the disk, and a selection, pin, discard, retry or leave was not withdrawn at all.

| option | why not, or why |
|---|---|
| Order the writes so that a failure leaves nothing | Whichever write decides can reach the disk and still be reported as failed. |
| At opening, drop or refuse writes that the spare and `commits-length` do not cover, since both follow the fsync | A write that a kill cut off looks the same, and has been read. So does a confirmed one on a full disk, or after damage to those two files. That would turn a doubled write into a lost one. |
| Give no answer until the disk works | True, but a call would hang for as long as the folder is gone. |
| Undo selections and the like too | Narrowing and leaving drop content in their commit, and the undoing could fail to reach the disk as well. |
| Withdraw nothing, and call every failed fsync "unknown" | Simplest, but apps retry on `storage_full`, and one failed fsync would then always double a write. |
| Withdraw the writes, and let the next fsync decide whether that is durable | Chosen for 0.8.0. But the write's commit stays in the log until a flush, so [damage to the withdrawal](bugs/failed-write-is-saved.md) brought it back, and a full disk has no room for the flush. |
| **Withdraw nothing, and let the next fsync decide** | Chosen. |

The next fsync writes everything again. If it succeeds, the calls are done. That was already trusted for settings, and for the withdrawal itself, so there was no reason to fail a write by it.
It is the answer to the objection against "unknown": one failed fsync doubles nothing, since the app is not asked to repeat anything.
If it fails too, or the device stops after an internal error, the answer is `unconfirmed`. A keyed write can then be repeated safely.

**Cost.** A failed fsync is answered up to half a second later. Apps have one more error, where they had `io` or `storage_full`. `abort` makes an fsync if a call is waiting.
A read that must outlast a power cut, beside a log of changed objects, fails for an object with an unconfirmed write until the disk works.

**Gain.** The withdrawal is gone: a commit that could not fail, its exemption from the store's limit, a flush for each failed fsync, and a list of withdrawn changes.
