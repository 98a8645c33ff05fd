# A patch behind a comment becomes bytes

**Found by** a model using the commands as in the field.

**Symptom.** `// night shift` above a piped patch made `put` store it as bytes, with exit code 0. The edit had no effect, and `export --records` of the type failed on every device.

**Cause.** Only input that began with `{` counted as an attempt at a patch. That was the third form of one mistake, after empty input and broken JSON, and YAML, a log line, colours or `patch.txt` would have been the next.

**Fix.** A JSON object behind comments is refused by name. For the rest, `put` looks at the object and not at the input's form: any text that it would guess to be bytes is refused for an object that has only JSON.
Refusing all guessed bytes there would also have refused a photo for a work order, which nobody takes for a patch.

**Cost.** Adding a text file to such an object needs `--as bytes`.

**Test.** `a_patch_that_is_not_quite_json…` in `crates/cli/tests/device`.

**Other forms.** A patch, records, a list of ids, a cluster file and a key were each rewritten as people save them, 130 forms in all. One more was misread in silence: a new object in a Markdown fence, which is now refused like a comment.
A new object with broken JSON is still stored as bytes, with a warning, since it may be a template and nothing is overwritten.
