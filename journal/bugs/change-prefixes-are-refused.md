# Prefixes of changes are refused

**Found by** a model testing the commands.

**Symptom.** `--parents`, `--since` and `--discard` took whole ids alone, though `log` prints 8 digits, and `get --change` found no refused change.

**Cause.** Only `get` resolved a prefix, and only in the held history.

**Fix.** All four use `everyday/prefixes.rs`.

**Test.** `whole_or_error::a_change_is_any_prefix_that_only_one_has`.
