# `export` gives the old bytes after an edit is imported

**Found by** a model testing the commands.

**Symptom.** With two objects for one path, an edited file came back with its old bytes, for good, and `import` called it unchanged.

**Cause.** `import` changed the highest id and compared with any; `export` gave the name to the lowest.

**Fix.** Both go through the objects in one order, and the first counts. Writing to every twin would overwrite what may be another's file. Twins cannot be prevented offline, since an id hashes its author.

**Test.** `whole_or_error::an_edit_goes_to_the_twin…`.
