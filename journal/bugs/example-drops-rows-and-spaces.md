# The example's back office drops rows, and leaves spaces out of date

**Found by** a model testing apps.

**Symptom.** After a quote that was never closed, the importer made 3 of 100 orders. The exporter had 1 of another space's 20,001. Both exited with 0, and both dropped the photos of a device that kept every type.

**Cause.** Python's CSV reader is lenient by default. The exporter synced only the space that was named. `join` replaces a selection.

**Fix.** The reader is strict, and the whole file is checked before the first put. The exporter syncs every space, exports what it has, and fails if one did not sync. Both add their types to the selection.

**Tests.** `test_crew_example.py`, and three cases of `apps` in `checks/bugs`.
