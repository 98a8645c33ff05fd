# `put` of a file that does not fit says that it may have been written

**Found by** a model testing the clients on a small disk.

**Symptom.** `put` and `import` of 120 MiB said "the write was cut off, and may or may not have been made (Broken pipe)", and never that the disk was full.

**Cause.** The command reads no answer until it has sent all. The server read the rest of a failed request for that reason, but not if it had `Expect: 100-continue`, as every upload of the command has. It also gave up after 2 s, which would have lost the answer to a larger file.

**Fix.** The rest is read whenever the client has been told to send it, under a body's own limits on size and pauses. The answer leaves at once, so a client such as curl can stop early.

**Cost.** The command sends the whole file over loopback before it tells of the failure. A [slow refusal](slow-refusal-reads-as-a-write-that-was-cut-off.md) had another cause.

**Test.** `http::a_write_that_fails_half_way_is_answered…`. It fails a body by its size, since filling a disk takes root.
