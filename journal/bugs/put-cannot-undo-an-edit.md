# A put succeeds while the object keeps another value

**Found by** building an app that mirrors a database.

**Symptom.** The office puts *open*, a crew sets *done*, and the office puts *open* again to reopen the order. The put succeeds, and the order stays done. Nothing says so, and no put can change it.

**Cause.** A put writes only what differs from the earlier puts. That is what keeps a nightly import from undoing edits.

**Fix.** The result names the fields of the row in which edits have left another value. With `overwrite`, the same write has an edit that gives them the row's.

| choice | why |
|---|---|
| Only fields that the row names count, null ones included | A crew's photos are no part of the row, and must outlive an overwrite. A database's null column can still be cleared |
| The overwrite is an ordinary edit, with no mark | It stays outside the count of puts, so importers go on making twins, and 0.10.0 reads it. A range of operation ids was set aside, but nothing would have read it |
| `put_row` is a new call, and `put_named` keeps its result | Programs compare that result with an earlier one, or build it, so a further field would break them |

A repeated overwrite at first gave the last put, so `wait=saved` confirmed it while the overwrite was still unsaved. It now gives the last unsaved patch.

**Cost.** A put of an object that has edits now parses those too.

**Tests.** `edits` in `crates/device`; `puts::a_put_and_an_import_say…` in `crates/cli`; `test_resuming.py`.
