# The easiest calls hide refusals, and overwrite edits that the app has not seen

**Found by** a review of the defaults.

**Symptom.** The library's `sync` succeeded with no sign that writes were refused. And an edit made as in the manual's first examples overwrote, with no conflict, one that had arrived after the app's read.

**Cause.** Both needed a further call or argument, which the first examples left out.

**Fix.** The result of a sync has the refused list, in every interface. `edit` takes the object that was read, and the examples use it. Over HTTP and on the command line they pass the heads.

| not chosen | why |
|---|---|
| Failing `sync` on a refusal | Programs that follow the manual of 0.10.0 sync first and list the refusals then |
| Changing the type of Rust's `sync` | It was built, and 22 calls in this repository stopped compiling. So Rust has `sync_and_report` beside it |
| Listing only the refusals of this call | A write is usually refused before the app calls `sync` |
| Having `change` remember what was read | A device cannot know which read, of which screen, an edit rests on |

**Tests.** `edits` in `crates/device`; `test_resuming.py`; the manual's examples.
