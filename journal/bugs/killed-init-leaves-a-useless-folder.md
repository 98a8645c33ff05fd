# A kill during `init` leaves a folder that can be neither opened nor made again

**Found by** a model testing the clients, with a kill at each fsync.

**Symptom.** The folder had a key and no cluster file. `init` called it in use, and opening failed. An app could not safely delete it, since a used folder that has lost its cluster file gives the same errors.

**Cause.** `init` cleaned up only after an error that it saw.

**Fix.** The cluster file is written first, as `unfinished-cluster.toml`, and renamed last. A folder with that file and nothing but the key and token is no device, and `init` begins again there. The folder's lock keeps two calls apart, as the key's creation did before.

Taking any key without a cluster file for a leftover would have been shorter, but would overwrite one that somebody has put there.

**Cost.** One more fsync of the folder.

**Test.** `folder::init_goes_on_after_a_kill…` in `crates/device`.
