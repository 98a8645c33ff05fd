# A space named like the start of an id is taken for that space

**Found by** a model testing the clients.

**Symptom.** `select payroll --space 4711` narrowed a joined space whose id began so, and `put` then saved there.

**Cause.** Offline, a device cannot tell which names exist, and a prefix won over a name that was not joined.

**Fix.** `select` refuses such a prefix of under 8 digits, and gives both ids. Once joined, the name wins, as before.

**Test.** `whole_or_error::a_name_to_join_is_not_taken…`.
