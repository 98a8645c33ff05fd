# `save_to` replaces a link, or the device's key

**Found by** a model testing the clients.

**Symptom.** The bindings' `save_to` replaced a symbolic link in place of its target, and wrote into the device's own folder.

**Cause.** It had its own code for writing a file, which [the commands' fix](failed-export-empties-a-linked-file.md) did not reach.

**Fix.** Both use `output_file` in the library. A new file of `save_to` still has mode 0600.

**Test.** Python's `test_saving_follows_links_keeps_permissions_and_spares_the_device`.
