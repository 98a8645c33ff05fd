# Checksums for the tables' file

## The problem

Every file of a device's store has checksums. SQLite has none, so a flipped bit in `rows.sqlite` was served as a value, and one in an index left a row out of a result that said `complete`.
Two smaller bugs had the same root, that SQLite does its own I/O: it sorted in the system's temporary folder, and it reports a used-up quota like any failed write.

## Options

| option | why not |
|---|---|
| a checksum in each row | a query that an index covers never reads the row, and a lost row has no checksum to fail |
| a hash of the whole file at each opening | it costs a read of all tables at each start, there is none after a crash, and it misses damage while the device runs |
| SQLite's `cksumvfs` | it is C that the bundled build lacks |
| SQLCipher, whose pages have a MAC | it needs OpenSSL on every platform, for encryption that nobody has asked for |
| a whole VFS through the crate `sqlite-plugin` | no `unsafe` of ours, but every user's build would need libclang, and we would write locking and shared memory anew |

None of those was built. The choice is a layer over SQLite's own VFS, in `crates/sql/src/connection`. It takes about a hundred lines of `unsafe`, and the checksums themselves are in safe code.

## What the first form got wrong

- It took a read past the file's end for damage. But SQLite reads pages that it has never written, when it moves a new page within a transaction. Four tests failed on that. A file that is cut short is still noticed, by SQLite's count of pages, unless its log is in use.
- The log's own checksums are taken before a page reaches the VFS. So ours are taken out again as a page is read, or no log would outlast a crash.

## Cost

8 bytes of each page of 4,096, and one XXH3 for each page that is read or written. The database of 0.9.0 has no checksums, so it is made afresh once. Temporary files are not checked.
