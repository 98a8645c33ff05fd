# A repeated restore calls its sound backup damaged

**Found by** a model testing the operator's tools.

**Symptom.** A restore repeats an expiry from the journal. The same restore is run again, says that the backup may have newer objects than that expiry, and exits with 1. Nothing is lacking.

**Cause.** The repeated cutoff was dated at the end of its periods, which no node refuses as ahead of its clock. That is about one `keep` before it was first signed, so the backup seemed to have [gone on without it](restore-repeats-an-outlived-cutoff.md).

**Fix.** It gets the time of the journal's entry. If the nodes refuse that as ahead of their clocks it gets the command's time, and only then the early one. A model testing the fix found that second step missing.

**Test.** The cases `repeated_restores/…`.
