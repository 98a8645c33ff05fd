# A refill's copy fails with "was removed, moved or replaced" on a sound disk

**Found by** a model checking a record of requests, in the logs of five runs.

**Cause.** A missing folder is not made again if a file in it is in use. One job saw a payload folder missing, another made it and opened a file there, and the first then found that file.

**Fix.** The folder must still be missing after the file has been found.

**Test.** `threads_that_need_the_same_new_folder_all_get_it` in `crates/disk`. It races 8 threads 500 times, and does not force the order.
