# Which cases of checks/bugs CI plays

**Problem.** Twenty cases ran only by name, and nobody names them. Ten guard against lost or stranded data.

They had been left out for two reasons that one flag had merged: some need most of a machine, and some only a gigabyte or a race in their set-up.

| option | outcome |
|---|---|
| shrink their data | their sizes are the triggers, such as a gibibyte of refused writes, or more photos than a slow link brings in time |
| play them among the others | 34 at a time on 32 cores, each allowed 3 GiB. Not tried: a set-up that loses its race three times fails CI, and their memory would disturb the cases that measure time |
| play them afterwards, a quarter as many at a time | chosen |

The thirteen that moved all passed at their first try, unchanged, four at a time on a build without the release profile and a machine with a load of 40 to 50. They took 3 to 123 s, and 640 s together. Eight at a time should take as long as the longest, about two minutes.
The seven that are left are about time or scale.

**A wrong guess.** The first case for an export from a damaged index flipped a bit and exported. It passed even with the export's own checks taken out, since a reader that meets damage gets an error anyway.
Records go missing in silence only if *another* reader meets it first, and the device drops those entries. With an `ls` in between, that build left out 14 to 86 of 60,000 records and exited with 0, in five exports of sixteen.
