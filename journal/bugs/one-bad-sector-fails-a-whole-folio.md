# One bad sector sets a node's log apart

**Symptom.** Parity mends eight bad pages in a mebibyte, yet one was enough to set a log apart. With one on each of two nodes, the space closed.

**Cause.** Linux caches a file that is read in order in folios of up to 2 MiB, and fails every read of a folio that holds a bad sector. Reading "page by page" after an `EIO` met the same folio each time, so up to 512 pages
read as zeros. The earlier cases missed it, since nothing had read their logs in order before the node met the page.

**Fix.** After an `EIO` the real disk advises `RANDOM` for the descriptor, drops the 2 MiB around the read with `DONTNEED`, and reads again. The cache then holds single pages, and only the bad one fails.

**Cost.** That descriptor has no read-ahead from then on.

**Test.** `file_systems/one_bad_sector_fails_a_whole_folio` in checks/bugs, on ext4 over a loop device that fails one page. 0.8.0 sets the log apart.
