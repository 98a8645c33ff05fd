# `export` exits with 0 and gives old or partial data

**Found by** a model testing the command line.

| symptom | cause | fix |
|---|---|---|
| After `export` and `import` of a folder, `TYPE/ID.json` kept an old value. Another round made a type for each record | The import took that copy for a new file, which then won the name. The loser's `~ID` passed for an extension | The import leaves out what an export has written under an id of this space. Files that an earlier import has made of such copies are written last. `~ID` is no part of a type |
| With `/dev/stdout`, the summary overwrote the first records | Only `-` counted as standard output | Any name of the same file does |
| Named records lost their nulls and their order | A first put stored the parsed row | It stores the text |
| Names were in no file | The API's contents had none | `TYPE/ID.name`, and `--name-field` for records |
| The only copy of an on-demand photo was left out in silence | Only selected types were written, and only skipped objects counted | Present objects of on-demand types are written, and all others counted |

**What the first fix got wrong,** as a model testing it found: it stored the text as it was. Its nulls then removed the fields of another device's first put, in half of the cases.
Replay cannot ignore them, or releases would disagree. So a null field is stored as `$null:FIELD`, which removes nothing, and the export takes the prefix off.

**Cost.** The history shows that prefix, and so does an export by 0.9.0. A first put is parsed once more.

**Left.** An import gives each object without a name a new id. In another space, a folder's import takes `TYPE/ID.json` for a file, so records have to go as records.

**Tests.** `round_trips` in `crates/cli`; `names::a_null_in_a_first_put…` in `crates/sim`.
