# Importing an unchanged file again undoes an edit

**Found by** a model testing apps.

**Symptom.** A file had one order twice, thousands of lines apart. Every import replaced a crew's edit of that order, with no conflict. The command and the example both did so.

**Cause.** The last row of a name counted only within one batch. So each import put the old row and then the new one, and both differed from the put before.

**Fix.** Both read the whole file first, and put only each name's last row. The command still counts the others, so that `--skip` goes by the file's records.
Refusing such a file was simpler, but would stop imports that append their corrections.

**Cost.** The command keeps the file's names in memory, and the example its rows.

**Tests.** `puts::a_file_with_one_name_twice…` in `crates/cli`; `test_the_importer_takes_a_numbers_last_line…` for the example.
