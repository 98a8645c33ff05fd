# Tests that 0.11.0 changed or removed

A test is replaced only by one as strict, or where its promise has changed by design. Somebody who did not make the change checks each row.

| test | what changed, and why | checked |
|---|---|---|
| every seed's check that no sound log is set apart | A node whose disk is put back from a damaged copy is now excused what it was excused when that copy was made. [Three seeds failed wrongly](bugs/simulator-forgets-the-damage-in-a-copy.md) without that. A new test shows that a sound copy excuses nothing | |
