# One change among 4,000 types takes minutes on a thin link

**Found by** a model testing how nodes serve devices.

**Symptom.** A tablet that had missed one edit took 129 s to get in step at 64 kbit/s, and moved 1.1 MB.

**Cause.** A subscription had a cursor for every type, and the first round a frame for every type, changed or not. Both outlasted the device's patience, so it began again at the next owner.

**Options.** Compressing the cursors leaves the frames. One cursor for the whole space needs a new record at each beat, and a second way to start for when it turns out wrong.

**Fix.** With over 128 types, a device states a digest for each group of about 16. The node asks for the cursors of the groups that differ, and gives the other types no frame until they change.
Nothing new is stored, and nothing is taken on trust: equal digests are what being in step means. A device also keeps waiting for its stream while a long message is arriving,
since a new one has to be told all the types.

**Cost.** Such a return takes one more round trip. If most groups differ, it still costs about 120 bytes for each type.

**Tests.** The last four in `crates/sim/tests/scenarios/large_data.rs`, and `large_data/one_change_among_many_types_takes_minutes` in `checks/bugs`.
