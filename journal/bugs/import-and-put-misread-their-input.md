# `import` and `put` store something else than was meant

**Found by** a model testing the command line.

| symptom | cause | fix |
|---|---|---|
| An import saved 362 records of one day's file, 39,637 of the next, and one of neither | Records were read once, unlike other files | They are read twice too, and the import fails if they differ |
| 40 objects for 20 orders, once a tool wrote `1001.0` | A number names an object by its digits | A number with an exponent or a spare zero is a bad name |
| `put` of an edited JSON file left its old bytes, and renamed it | It was merged into the file's label | Without `--as`, a patch is refused for an object whose bytes are JSON |

**Rejected.** Reading a rewritten file again: it may be half written by then, and would pass for a shorter one. Taking `1001.0` for `1001`: that would double the objects that have the longer name already.
Going by the extension `.json` alone: the same mistake is in `get | sed | put -`, for any name.

**Cost.** A file of records is read twice.

**Tests.** `a_number_is_a_name_in_one_spelling_only` and `round_trips::a_new_version_of_a_json_file…` in `crates/cli`; `field/import_of_records_mixes_two_versions_of_its_file` in `checks/bugs`.
