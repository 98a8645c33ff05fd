# A list of objects to erase is refused for its byte order mark

**Found by** a model testing real processes, before any release had erasure. **Fixed.**

**Symptom.** `space erase --from` refused a file with a byte order mark, in UTF-16, or with a line of spaces. Nothing was erased.

**Fix.** It reads the file as the other commands read theirs.

**Test.** `erasing::erased_objects_leave_the_files…` in the command line's tests.
