# `export` drops a file's other fields

**Found by** a model using the commands as in the field.

**Symptom.** A caption was added to an imported photo. `export` left it out, with exit code 0 and no note.

**Cause.** The JSON of an imported file was taken to be its label, which its path stands for.

**Fix.** JSON with any further field is written as `TYPE/ID.json`, like that of other objects. It has the path, which ties it to the file. A file beside the photo could have taken the name of another that was imported.

**Test.** `fields_that_were_added_to_a_file…` in `crates/cli/tests/device`.
