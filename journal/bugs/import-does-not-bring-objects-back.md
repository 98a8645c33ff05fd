# Export and import do not bring back what an app has made

**Found by** a model testing the way back from a mistaken deletion.

**Symptom.** A photo and its caption came back as two unrelated files. `export --name-field` failed on a row whose field was null.

**Cause.** An export writes such an object as up to three files under its id, and nothing read them as one.

**Fix.** `import --objects` does. It makes each object under a key, so it can be run again, leaves alone what the space still has, and replaces old ids in what it has made.
It is not the default, since folders of files that are named by their hashes look the same.

**What the first fix got wrong,** as a model testing it found. An export did not record an imported file's id or type, so the manual had one folder for each type, and orders lost their photos. `export --objects` now records both.
An object that had been brought back and deleted again was reported as made, since its key gave the deleted one. The cases are in `exports`.

A null in a first put was stored as `$null:FIELD`, which could remove a real field of that name from another first put. The name now has a hash of the row too.

**Left.** Objects that the space still has keep the old ids of those that come back. A value of over 4 MiB fails the import before it begins.

**Tests.** `erasing::all_kinds_of_object…` and `round_trips::an_export_brings_back…` in `crates/cli`; those of `row_text.rs`.
