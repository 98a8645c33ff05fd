# A put wipes a crew's edits of an object that was copied as a record

**Found by** a model testing the clients.

**Symptom.** Jobs are copied to another space with `export --records` and `import --name-field`. The next import of the unchanged source sets back every field that a crew had edited, with no conflict. The values stay in the history and in the first space. 0.9.0 does the same.

**Cause.** The exported record is the merged value, and the import puts it as the row. The source's row then differs from that, which is just what a put is meant to write.

**Why no import can mend it.** Take two histories. In one, a crew has set `state` to "done", and the record is exported. In the other, the source itself has said "done", and then "open" again. The second space gets the same two files in both, byte for byte. It has to keep "done" in the first history, and must not in the second.
So the export would have to say more. A further field in each edited line would reach every program that reads those files, and 0.9.0 promises that a line is the object's value. A file beside it is what `export --objects` writes, which has no such loss.

**Fix.** The export knows, so it refuses a named object whose value is not its last row, and names `--objects`. `--merge-edits` writes it anyway, for a report.
A plain `export FOLDER` had the same loss on `import --objects`. It now writes the row of such an object in its `.about` file.
It also rewrites one that an earlier export has left, whose old row would count as the present one.

**Cost.** A script that exports edited named objects as records needs the flag.

**Tests.** The cases in `moved_jobs`. Two of them fail on 0.10.0.
