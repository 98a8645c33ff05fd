# A large file without its bytes reads as its label

**Found by** a model testing the commands.

**Symptom.** After an interrupted import, `get --output` wrote `{"$file": true, …}` as the file, and `export` failed only after replacing the other files.

**Cause.** Label and bytes were two batches, since no route could stream a payload behind a patch.

**Fix.** `POST /objects?patch=` writes both in one batch. For labels that 0.7.0 left, `get` fails, and `export` looks before it writes.

**Cost.** A folder's export reads the objects twice, but for large payloads.

**Test.** `whole_or_error::a_large_file_never_exists_without_its_bytes`.
