# Wine's server runs out of descriptors

**Found by** CI, on a loaded machine.

**Symptom.** The device's tests failed under Wine. With a server for each test program, one still reached 12,000 of its 20,000 descriptors.

**Cause.** Each call by path looks whether `.lock` is still the file that is locked. On Windows that opens it, and Wine keeps each descriptor of a locked file, since closing one would end the lock.

**Fix.** Windows lets nobody remove that file, so the look goes to the directory there. Leaving it out would miss another disk that has come under the same drive letter.

**Test.** None shows it. The device's and the disk's tests pass under Wine, and the most that a server had, counted each second in one run, was 1,024.
