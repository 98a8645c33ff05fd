# Python raises no `TypeError` for a wrong pace or a list of rows

**Found by** a model testing the clients.

**Symptom.** `set_pace("live")`, and `put_all_named` with a list, raised errors of the generated code.

**Cause.** The package checks arguments by their type, and had no check for these two.

**Fix.** It has.

**Test.** `test_an_argument_of_the_wrong_type…` in `bindings/python`.
