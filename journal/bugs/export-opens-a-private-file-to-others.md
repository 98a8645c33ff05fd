# An export opens a private file to other users

**Found by** a model testing the clients.

**Symptom.** Exporting again replaced a file of mode 0600 with one of 0644.

**Cause.** A folder's export made each draft like a new file. `get --output` kept the mode, but not the group to which it applied.

**Fix.** A draft that replaces a file is private while it is filled, and then takes that file's group, mode and owner. If the group cannot be kept, the group and others get only what both had.

**Left by that fix.** Beside an access control list, the mode's bits for the group are only a bound, so copying the mode alone opened the file to its whole group. The list is now copied too (`a_replaced_file_keeps_its_access_control_list`).

**Test.** `whole_or_error::a_file_that_is_replaced_keeps_its_permissions`. Only as root does it check the owner and the group.
