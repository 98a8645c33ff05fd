# Exports into one folder at once fail with "File exists"

**Found by** a model testing the clients.

**Symptom.** Six exports of one type each shared 2,000 subfolders. 5 of 36 failed, each with a file missing.

**Cause.** An export looked whether a folder was there, and then made it. Another could make it in between.

**Fix.** It makes the folder first, and looks what is there only if that fails. That costs one more call for a folder that exists.

**Test.** `names::exports_at_once_share_their_folders` in `crates/cli`.
