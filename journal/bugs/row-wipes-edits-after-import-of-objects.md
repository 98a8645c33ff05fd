# An unchanged row wipes a crew's edits once its object has been brought back

**Found by** a model testing the clients.

**Symptom.** A nightly import put a job, and a crew edited it. The job came into another space by `export --objects` and `import --objects`. The next import of the same file undid the edits, with no conflict.

**Cause.** The export had only the merged value, and the import put that. So the crew's fields counted as the source's, which had since dropped them.

**Fix.** `export --objects` writes the last row in `TYPE/ID.about`. The import puts that, and writes the rest as an edit in the same batch. New ids are in that edit too.

**Left as it is.** `import --records --name-field` puts each line as a row, also one that an export has written. Nothing in a line says who wrote which field. The manual says so.

**Test.** The case in `moved_jobs`.
