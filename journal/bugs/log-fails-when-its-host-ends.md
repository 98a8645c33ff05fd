# `log` fails part way when the device changes hands

**Found by** a model testing the fix of paged histories.

**Symptom.** With over 20,000 changes, one edit meanwhile and a new host, `log` exited 3. 0.7.0 had finished.

**Cause.** The fix keeps the heads of a paged reading in the host's memory, and the command did not expect `cursor_expired`.

**Fix.** It reads the history again, and leaves out what it has shown. Parents still come first.

**Test.** `handing_over::a_long_history_is_listed_whole_although_its_host_ends`.
