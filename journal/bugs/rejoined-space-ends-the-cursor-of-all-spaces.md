# Leaving and joining a space with retention ends the cursor of all spaces

**Found by** a model testing the clients.

**Symptom.** A device changed its selection, left the space and joined it again, and a period expired. `GET /v1/changed` from a cursor before all that gave `cursor_expired`.

**Cause.** The device's log kept a note that stood for the whole period. Leaving had removed the record which says that such a period's objects are named when it expires, so the log seemed to have a gap.

**Fix.** Joining stores where the log ends. An earlier note is followed by one of the leaving, which drops all those objects, so it needs no names.

**Cost.** One small record for each space, if the log exists.

**Test.** The case in `rejoined_feeds`.
