# A file that is rewritten during `import` is stored torn

**Found by** a model testing the commands.

**Symptom.** The stored bytes began as the old version and ended as the new.

**Cause.** Only shrinking was noticed.

**Fix.** `Steady` compares size and time before it gives the last bytes, so the device never has a whole body. `put` uses it too, and `import` tries three times. Failing on any change would have broken `put` of a growing log,
so a file that has grown is hashed again, and passes if its start is the same. A rewrite that restores the file's time is not noticed.

**Test.** `a_file_that_is_rewritten_is_never_read_to_its_end…` in `transfer/steady.rs`.

**What the first fix missed,** as a model testing it found: writes through a memory map move no time. Every file is now hashed first, and again as it is sent, so it is read twice. Hashing afterwards, as for a grown log, could pause the request past its 60 s on a slow disk.
