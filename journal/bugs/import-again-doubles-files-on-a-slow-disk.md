# An interrupted import that is run again doubles files on a slow disk

**Found by** a model testing the clients.

**Symptom.** With fsyncs of 4 s, `import` was stopped with Ctrl-C and run again at once, as it says. Each file that had been on its way got two objects.

**Cause.** An import's lock ends with its process, but the process that serves the device goes on with its requests. The second import listed the objects before those were made.

**Fix.** An import marks its requests with a header. The server keeps a marked write going as a task of its own, and a marked read waits for all of those. An import begins with such a read.

**What the first fix missed.** An import of records that is stopped tells its user to look with `export --records` whether the last batch is in. A model testing the fix saw none, imported them again, and got them twice. Those batches are now marked too, and that export begins with a marked read.

| not chosen | why |
|---|---|
| Drop a write whose client has left | The server does not see it leave until it has read the whole body |
| Wait for all writes | Another program's long upload would hold up the import |
| A key for each file | A file that is deleted and imported again has to give a new object |

**Test.** `meanwhile::an_import_waits_for_a_write…` in `crates/cli`.
