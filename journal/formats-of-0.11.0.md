# The changes of format and protocol in 0.11.0

**The problem.** Many parts change their messages and files in one release, and it has to talk to 0.10.0 and open all earlier
folders. In 0.10.0 two fixes chose capability bits apart, and the simulator's devices announced only one of them. So all
numbers were handed out before any was used.

## Rules

- **No protocol version changes.** Devices stay on `instep/5` and nodes on `instep-node/1`. A new version was the other option. It
  would refuse 0.9.0 in TLS for free, but only by refusing 0.10.0 too, which speaks the same two. So a peer older than
  0.10.0 is refused at its `Hello`.
- Everything new is an added field, a last variant or a capability. Anything that needs an answer has a capability.
- **A node's and a device's store stay format 6, and the ledger format 5.** They gain sections and tables. A ledger section
  has an odd tag unless a node that skipped it could lose data or let somebody in.
- **Backups become format 2,** with immutable segments, so that the same layout works in a bucket. Format 1 still restores and verifies, and a run
  carries on in such a folder.
- No id, digest, signature or value of existing data changes. New kinds of put use reserved ranges of operation ids, which 0.10.0 can decode.
- The map that devices read does not change.
- Formats between 0.10.0 and 0.11.0 need no migration.

## Numbers

A number that ends up unused stays free. Messages and added fields are numbered in the order in which they are built.

| for | device capability | node capability | hash domains | ledger sections | device tables | extension |
|---|---|---|---|---|---|---|
| retired with the branches for 0.9.0 | 0, 8 | | | | | |
| a digest in every beat | 1, unused | 0, unused | 41 | | | |
| conflicts that readers derive | | | 42 | | | |
| saved work after a restore: offers of denied devices, the head start | 2 | 1 | 43 | 100 to 109 | `B`, `C` | 7 |
| a backup that follows | 3 | 2 | 44 | 110 to 119 | `F` | |
| the journal in the backup; a device's folder as a source | 4 | 3 | 45, 46 | 120 to 129 | `G` | |
| devices' reports; revocation from the whole cluster; working copies | 5 | 4 | 47 | 130 to 139 | `H`, `I` | 8 |
| admission of backlogs; staging of long batches; load of links | 9 | 5, 6 | | 140 to 149 | | |
| signed cuts; the site's gate; the box's mailbox | 10, 11, 12 | 7 | 50 to 53 | 150 to 159 | `M`, `O`, `Q` | 9, optional |
| private types | 13 | 8 | 54 | | `R` | 10, critical |
| enrolment | | | 55 | | | 11, optional |
| backup keys | 14 | 9 | 56 | 160 to 169 | | |
| bundles | | | 57 | | | |
| deposits; the end of a sleep | | | | 171, 173 | | |

An extension's tag is its place in the enum, so those close up in the order in which they are built.

WebSockets change no frame: they carry the same TLS stream, on the node's own port.
