# Commands wait for ever for a running device whose folder is moved

**Found by** a review, in which a new test hung in 2 of 120 runs.

**Symptom.** Half a second after the folder of a running device was moved, any command on it said "waiting for another instep command", and never got in.

**Cause.** The process that serves a device writes its address again if it cannot read the file. It gave up the old file's lock first, and could not make a new one.

**First fix.** It kept the file while no folder was at the old path. A model testing the commands then made a new device at that path. In 8 of 50 tries the old process wrote its address there, and commands hung.

**Fix.** The process opens its folder once, and reaches the file through that, never by path.
At first that was `api/` itself. A model testing the fix removed it, and no command worked until a restart. It is now the device's folder, for as long as that has the same `.lock`.

**Test.** `handing_over::an_import_whose_records_are_unconfirmed…`, `a_host_whose_folder_is_gone…` and `a_host_is_found_again…` in `crates/cli`.
