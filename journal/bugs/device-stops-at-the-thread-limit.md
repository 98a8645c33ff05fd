# One refused thread stops a device

**Found by** models testing the platform and the library.

**Symptom.** After 3 s at the limit on threads, every call said `closed`. So it did with a beat of `Duration::MAX`.

**Cause.** Tokio's blocking pool panics if it can make no thread, and sums with the beat overflowed.

**Fix.** A small pool of our own keeps the job, and the driver asks again every 100 ms. Signing falls back on the caller's thread. The beat is cut to what the wire can say.

**Options.** Keeping one thread of each pool alive would cost two threads for each idle device, and some processes have thousands.

**Test.** `a_job_for_which_no_thread…` in `crates/device`, and `outcomes::the_longest_beat…`.
