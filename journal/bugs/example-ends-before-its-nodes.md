# The crew's web app ends before its nodes

**Found by** repeating its test, which hung in one run of five, before 0.11.0. **Fixed.**

**Symptom.** The test stops the office, writes, and waits for "unsaved". That never showed, and the other tablet had the write.

**Cause.** Vite's server listens for SIGTERM and ends the process. So the office was gone while its nodes were still stopping, and they saved the write. Three processes were left in each of four trials.

**Fix.** The office takes the signals back, and ends when its nodes have. No process was left in four trials.

**Tests.** "the crew's app", which shows it only by chance.
