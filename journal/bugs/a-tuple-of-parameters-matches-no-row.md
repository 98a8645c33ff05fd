# A tuple of parameters matches no row

**Found by** [following the manual](../a-newcomers-trial.md). **Fixed.**

**Symptom.** `instep.query(space, "… WHERE value->>'yard' = ?", ("river",))`, written as for Python's `sqlite3`, gave no rows and no error.

**Cause.** Each argument is one parameter, so the tuple became the JSON text `["river"]`.

**Fix.** A tuple raises `TypeError`. A list is still a JSON array, which `json_each` needs.

**Test.** `test_a_query_sees_unsaved_writes_and_takes_python_values`.
