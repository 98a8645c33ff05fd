# A refill's copy fails with "was removed, moved or replaced" on a sound disk

**Found by** a model checking a record of requests, in the logs of five runs.

**Cause.** A missing folder is not made again if a file in it is in use. One job saw a payload folder missing, another made it and opened a file there, and the first then found that file.

**Fix.** The folder must still be missing after the file has been found.

**Test.** `a_folder_that_another_thread_has_just_made…` in `crates/disk` forces the order. A first test raced 8 threads 500 times, and passed without the fix.
