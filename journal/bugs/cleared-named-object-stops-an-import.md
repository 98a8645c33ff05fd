# One cleared named object keeps a whole export from being imported

**Found by** a model testing the clients.

**Symptom.** An edit had made a named object's value `null`, or a list. `import --objects` refused the untouched export: "a name needs a JSON object beside it".

**Cause.** Beside bytes, the export took `null` for no JSON, and wrote no file. And without `--objects` it left out the last row, for which only a JSON object can stand.

**Fix.** A named object always gets its `.json` file, and an `.about` file too if its value is no JSON object.

**Tests.** The cases in `cleared_names`.
