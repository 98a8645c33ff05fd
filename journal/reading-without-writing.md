# Reading a folder without writing to it

## The problem

The documented backup ran `verify` as root. On a damaged index it mended what it found, and the node could not open the files that root had made.
On a read-only copy nothing worked at all, since opening a store replays commits, clears drafts away and upgrades old formats.

## Options

| option | against it |
|---|---|
| a read-only mode in the store, the payloads, the ledger and the replica | a second way to open each, which every later format must keep up, and one missed write brings the fault back |
| copy the folder first | as much disk again, and the time to fill it |
| give root's files to the folder's owner | does nothing for a read-only folder |
| **a disk that keeps writes in memory** | what opening or mending writes takes memory: at worst the index, if an old format is upgraded |

`ShadowDisk` opens every real file for reading alone, so no code above it can write. `verify` with and without `--repair` runs the same code, and
reports the same. A test makes the same random calls on it and on a real disk.
