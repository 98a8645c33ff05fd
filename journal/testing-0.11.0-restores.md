# Testing what comes back after a disaster

Somebody who had written none of it played these on real processes, with an optimised build.

## Found and fixed

| find | entry |
|---|---|
| A damaged copy of the journal passed `verify` and a restore, and a revoked tablet got in | [here](bugs/damaged-journal-copy-goes-unnoticed.md) |
| A device's folder with a damaged index gave a part of its changes, with exit code 0 | [here](bugs/damaged-index-of-a-devices-folder.md) |
| A revoked tablet's photos stayed lost if the backup had the revocation and not them | [here](bugs/handing-back-repeats-proofs-and-gives-up.md) |
| Two revoked tablets that had edited one object in turn did not bring it back | the same |
| Handing back 100,000 small orders sent 769 MB. It now sends 17 MB. At 256 kbit/s, 3,000 now take 23 s, and had not ended in 100 s | the same |
| `--undo-erasure` claimed an object that stayed erased, and a second restore erased what the first had brought back | [here](bugs/undone-erasure-is-not-back.md) |

## What held

- Handing back on a full disk, with photos at 64 kbit/s and a round trip of 1 s, after three rebuilds, after nodes were added, after `--without-payloads`, and while the tablet was reinstated.
- Handing back after a revocation by a space's own admin and a repair, and after a revocation, a reinstatement and another revocation.
- No local journal, with a revocation, a ban and an erasure from two folders. Two folders that revoke and reinstate against each other, restored from either and from neither.
- A journal's file that is cut off by hand does not reach the backup. A drill cannot back up into the real backup. A new backup gets the journal after the map has changed.
- Devices' folders: a running one is refused, and one of 0.10.0 works. Unsaved, refused, erased and expired objects stay out. Damage to content, roots or a payload is named.
- A restore into nodes of 0.10.0 warns that nothing is handed back. The reader's folder then brings the work with `--trust-author`.

## Left as it is

- Nothing is handed back if 0.10.0 has journalled the revocation, even after a repair by 0.11.0. Nor if the node that signed the proofs was removed before the loss. The guarantees now say both, and name the way out.
- A tablet with many proofs sends most of them in its first rounds. With 100,000 objects at 256 kbit/s, 896 were back after 100 s.
- A copy of the journal that is deleted whole goes unnoticed beside an outdated local journal.

## Only read

- A revoked admin's new grant in epoch 0. It is passed on only by a sender that is an admin now, and may grant the same itself. An honest one holds only what nodes have saved, and a device's folder gives no members.
- The stored head start and `--take-rival-puts`, apart from their own tests.

## Not tried

A lost rule of retention for a type that has had named objects, a folder with changes signed by hand, a device's folder beside a period that is sealed and not yet cut off, and more than 32 admin folders.
