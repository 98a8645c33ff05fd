# A drill's deletion goes into the real journal

**Found by** a model testing the operator's commands on real processes of 0.9.0.

**Symptom.** A space was deleted in a drill, while `--admin` still named the key in the real folder. The next restore deleted the real space, and its plan had not shown that.

**Cause.** The journal was taken to be beside the key, and a separate cluster has the same key.

**Fix.** A folder counts only if its cluster file has the same `fork`. The plan lists all deletions and rules that the journal will repeat. A restore refuses to delete a space that is open, which also guards against entries that 0.9.0 has misplaced.

Putting the fork in each entry was suggested too. But a drill inherits the real entries on purpose, and the old ones have none.

**Cost.** None was seen.

**Test.** `journal::a_drill_writes_nothing_to_the_real_journal` in `crates/cli`.
