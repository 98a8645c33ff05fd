# The start of an id names no object, although the id does

**Found by** a model testing the commands.

**Symptom.** `get PREFIX --change C` failed for a creation that `refused` listed. And a prefix failed if the rest of its id was zeros, which is one id in 16 with 63 digits.

**Cause.** `resolve` looked only at the listing, and began that after the lowest id with the prefix.

**Fix.** It begins one id lower, and looks at the refused list too.

**Tests.** `local::the_start_of_an_id_names…` and `keys::a_repeated_keyed_write_fails…` in `crates/device`.
