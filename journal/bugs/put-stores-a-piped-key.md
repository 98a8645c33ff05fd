# `put` stores a key that comes through a pipe

**Found by** a model testing access, and a model testing the commands.

**Symptom.** `cat admin.key | instep put -` exited 0, and a reader made itself admin with its copy. `import` took a key in UTF-16, or with a comment line.

**Cause.** The guard looked at a path, and for a file that was exactly a key.

**Fix.** It searches the bytes that will be stored, up to 64 KiB, with zero bytes taken out so that no encoding has to be guessed. The unmarked keys of 0.5.0 are found by deriving the public key of each
word of 64 digits, in files up to 4 KiB. Records are searched too. Larger or compressed files are not: the guard is against slips.

**Cost.** `import` reads each small file once more.

**Test.** `secrets::a_secret_is_not_stored_however_it_comes` in `crates/cli/tests/device`.
