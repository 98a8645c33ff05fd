# A label is cut at `#`, or hides a mistyped id

**Found by** a model testing real processes, before any release had labels. **Fixed.**

**Symptom.** In a list of devices, the label `Van #3` became `Van`. And a second id on a line, with one digit missing, passed for a label, so its device was left out without an error. Revocations read the same lists.

**Cause.** Any `#` began a comment, and only 64 hex digits or more counted as an id.

**Fix.** Once a label has begun, only a `#` between spaces starts a comment. A label with over 40 hex digits in a row is refused.

**Test.** `a_label_follows_its_id_and_is_never_a_key` in the command line's crate.
