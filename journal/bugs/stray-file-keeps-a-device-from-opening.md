# A stray file keeps a device from opening

**Found by** a model testing the clients.

**Symptom.** With `.DS_Store` in `store/content`, opening failed with "Not a directory", and `verify` called the folder sound.

**Cause.** Opening deleted every name there that was no live type's, as a folder.

**Fix.** It leaves names that are not numbers alone.

**Test.** `folder::a_stray_file_in_any_of_its_folders…` in `crates/device`.
