# A JSON array is taken for the label of a file

**Found by** a model testing the clients.

**Symptom.** For an object whose value was `[true,"ok",null]`, `get` and `export` failed: "the bytes of "ok" have yet to come".

**Cause.** serde reads a struct from an array of its fields too.

**Fix.** Only an object can be a label.

**Test.** `values::an_array_is_never_the_label_of_a_file` in `crates/cli`.
