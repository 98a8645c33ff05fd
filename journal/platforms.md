# Other platforms

**Problem.** The library had only been built for x86-64 Linux, and tablets run Arm, Android, iOS and Windows. [The manual](../docs/apps/platforms.md) says what runs now.

## What the first builds found

- The workspace claimed Rust 1.93, and the node no longer compiled with it: three `if let` guards. The cross builds use 1.93.1, so they now hold that claim too.
- Error 5 is a bad sector on Unix and "access denied" on Windows, where a denied read would have been taken for damage. `disk/sys` has a list for each.
- Android lacked two codes for damage only through `cfg(linux)`. It still lacks BBR, since `socket2` offers the option only on Linux. That affects uploads alone.
- A closed device kept its unsynced files open for as long as the app kept its handle. On Linux they lose their names all the same, so no test saw it. Under Wine, `leave` left them in two runs of four. They now close with the lock.
- The Swift binding compiled and synced at the first try.

## Windows

| question | options | choice |
|---|---|---|
| a lock file that somebody removes | Unix looks at its name before each write, and also locks the key file. On Windows the look costs an open, and a lock would keep readers out of the key | open it without `FILE_SHARE_DELETE`, so neither is needed |
| removing open files | Wine 8 keeps the name until the last handle closes, as Windows did before 1809, so `leave` freed nothing. Moving files to a bin first would mend that, but a replacement would take two steps | no such mechanism. Wine 10 removes them as NTFS does, and comes with the Debian that Swift needs anyway |
| a private key file | an access list of our own cannot be tested under Wine, and a wrong one locks users out of their data | inherit, and name the folder to use |
| identity and free space | `windows-sys` with `unsafe`; `winapi-util` and `fs4` | the two crates |

Under Wine 8, 62 of the device's 72 tests passed at first. Four called `cp`, and one lost its port to another process. One was the removal above. Four move or remove an open device's folder, which Windows refuses and Wine partly allows, so they run only on Unix, as do four of the disk's.
Wine 10 does not replace an open file by renaming. None of the device's tests needs that.

## Android and iOS

There is no SDK here. Four dependencies compile C in their build scripts, so the check gives them `true` for a compiler. That checks every `cfg` branch of the Rust, and nothing else.
