# Files that lose their names, and failures that lose their files

An fsync that succeeds was taken to mean "durable". Two cases showed that it does not.

## A folder is removed under a running process

The system writes and fsyncs an unlinked file as ever. A node whose folder was removed stayed ready and counted as the second copy, and a
device went on taking writes. Both also made the folder again, with a part of a store in it, as soon as they created a file.

| option | catches | misses |
|---|---|---|
| `st_nlink == 0` after each fsync | removal | a folder that is moved or swapped for a copy, or mounted over |
| a timer that looks at the folder | all, late | whatever is confirmed in between |
| **the path's inode after each fsync, and the lock file's before each call by path** | all, before anything is confirmed | nothing that we found |

It costs two `stat` calls for each fsync, and one for each open. The lock file stands for the folder because it is held open, so its inode cannot
be used again, and because a second process can get in exactly when that file is gone.

A node exits, and does not start afresh by itself as it does after damage: the folder may be a mount that has gone, and refilling would fill the disk beneath it.
A device stays open, since its outbox may be the only copy. Two things kept it from offering that. A reload of the outbox marked every change as
waiting for the newest commit, which never became durable. And any failure to open a payload, even for want of descriptors, listed its change as refused.

## A file is closed with unsynced writes

Linux keeps a write-back error on the inode, and may evict an inode that nobody has open. That concerned the files closed to stay under the limit
on descriptors, and also every download, whose `.part` file was opened anew for each chunk.

| option | why not |
|---|---|
| fail the next sync of any file that was closed dirty | callers write again, and with many files are closed dirty again, for ever |
| `syncfs`, which reports errors for a whole file system | Linux 5.8 only, and it waits for other programs' writes |
| read back and compare after the fsync | a hash of every write |
| **keep it open, and fsync it before it is closed** | chosen |

The price is an fsync on the writing thread whenever a device writes to more than 128 files between two syncs.
