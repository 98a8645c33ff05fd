# `put` exits with 1 although it has written

**Found by** a model testing the commands.

**Symptom.** With standard output on a full disk, `put` wrote its object and exited with 1. A script that tried again doubled the object. `rm` and `import --records` did the same.

**Cause.** A failure to print was reported like any other.

**Fix.** They exit with 7, and standard error has the result. Exit code 0 would be wrong too, since the script would go on with an empty id.

`put --wait` has a like case. If the device changes hands during the wait, and the type is narrowed and the object edited meanwhile, the next holder has no evidence that the change
was saved. Exit code 4 is then the truth, but the message said that the change "stays queued". It now says that the write was made.

**Test.** `mistakes::a_write_whose_result_cannot_be_printed_is_not_called_failed`.
