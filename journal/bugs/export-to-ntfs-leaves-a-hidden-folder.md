# An export to NTFS leaves its hidden folder, or fails on a name such as `aux.c`

**Found by** a model testing the commands; the second while reproducing the first.

**Symptom.** On ntfs-3g, an export of 700 files exited with 0 and left `.instep-*` with hundreds of empty files. With `windows_names`, a file called `CON` could not be exported.

**Cause.** `cap-std` reads a listing in pieces of less than a page at first, and ntfs-3g then leaves entries out. And a refused name was tried again only in plain ASCII, which `CON` is already.

**Fix.** The removal is repeated while the folder is not empty. A plain name that is refused has its first letter spelled as in a URL.

**Wrong guesses.** Letters with odd cases were blamed, but only the length of the listing matters. Listing the whole folder before removing anything changed nothing.

**Test.** `device_disk/export_to_ntfs_leaves_a_hidden_folder` in `checks/bugs`; `the_file_system_says_which_names…` in `crates/cli`.
