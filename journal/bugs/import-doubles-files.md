# `import` doubles files

**Found by** a model testing the commands; the case of objects that turn pending by a model testing the clients.

**Symptom.** Each file became two objects: before the first sync, beside another import, or if the objects turned pending while the folder was walked.

**Cause.** The import decided that a file was new from a status that said nothing of the index, was read before the walk, and held only until the next write.

**Fix.** Import and export share `Holdings`, which gives all objects of some types or fails. An import takes a lock from its look to its last write.

**Wrong guess.** Failing on an incomplete index broke the manual's own `select; import`, and so did waiting only when the index was incomplete: on loopback it is complete within `select`, with the objects still pending. It now waits while either is arriving.

**Cost.** A device that has never reached the space needs `--always-new`. Going on with a note was the other option, but that is the bug itself whenever the cluster is slow to answer.

**Tests.** `whole_or_error::an_import_waits_for_the_index_or_fails`, `meanwhile::imports_at_once_make_each_file_once`.

**What the first fix missed,** as a model testing it found. A stored `index_complete` says nothing of what others have saved since, so the import now also waits until its heads are younger than the command. That costs up to a beat, and 3 s or more offline.
Root, as a client of another user's device, took no turn, since only the owner's own import made the lock's file; now any process that may write makes it. Tests: `an_import_first_hears_what_others_have_saved`, `a_client_that_may_not_write_in_the_folder_takes_turns_too`.
