# A killed export leaves drafts that fail later exports and are imported

**Found by** a model testing the commands.

**Symptom.** In a container, every later export failed with "File exists". `import` stored the drafts as files.

**Cause.** Drafts were named for the process id, and nothing knew them for drafts afterwards.

**Fix.** An export's hidden files share a random mark, with a locked file of that name. A later export removes those whose lock is free, and `import` leaves them out.
Locking the folder itself would deadlock `flock DIR instep export DIR`. Handling SIGHUP would undo `nohup`, and do nothing for SIGKILL.

**Test.** `whole_or_error::what_a_killed_export_left…`.

**What the first fix missed,** as a model testing it found: the drafts of `export --records` and `get --output`, which now have a mark too. Test: `the_draft_of_a_single_file_is_known_for_one`.
