# The example's importer drops a column, and doubles orders

**Found by** a model testing the clients.

**Symptom.** Of two columns with one heading, the first was dropped. A number that a spreadsheet had saved as `1001.0`, or after a space, began a second order. It exited with 0.

**Cause.** It checked neither the headings nor the numbers. The second mistake had been fixed only in `instep import`.

**Fix.** It strips numbers, and refuses repeated headings, cells under no heading and respelt numbers, by their line.

**Test.** The cases in `spreadsheets.py`.
