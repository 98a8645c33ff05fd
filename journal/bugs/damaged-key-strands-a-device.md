# One bad bit in `device.key` strands a device's unsaved writes

**Found by** a model testing the device's second copies.

**Symptom.** With that file damaged or gone, the folder never opened again.

**Cause.** It had one copy, and no checksum: most damage leaves another valid key.

**Fix.** `spare-device.key` has the key and its id, which shows whether that copy is sound. Opening takes it if `device.key` is missing, is no key, or differs from it in a few bytes, and writes whichever is lacking. `verify` reports either.
A wholly different key was put there on purpose, and may be its only copy. It is never overwritten, and the store refuses it as before.

**Options.** A copy in the store would put the secret in files that are not private. Trying both keys on the store fails for a folder that has joined nothing yet.

**Cost.** Deleting `device.key` no longer takes the key out of a folder.

**Test.** `keys::no_fault_in_one_key_file…` in `crates/device`.
