# `cluster status` is slow once tablets have been retired

**Open.** With 300 spaces it took 0.04 s before any `cluster revoke`, and 2.1, 1.8 and 2.7 s after 25, 50 and 100 of them (a loaded machine). Grants stayed at 0.03 s.

**Cause.** A ban gives every space journal entries. So `Audit::look` visits each, and pulls all its edits until a `repair` has noted that they agree.

**A cure, not built.** Give the members' heads in the survey, and skip the spaces whose state is agreed.
