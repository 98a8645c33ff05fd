# Seeing the fleet

**Problem.** Nobody could tell which tablets had been silent for a week, and revoking a stolen one took a command for each of 2,000 spaces.

## Where the last times are kept

| option | verdict |
|---|---|
| in a reserved tree of the space | replicated and backed up for free, but each tablet's return would be a change that all the others receive |
| a time stamp at each frame | exact, but most frames come from rings, which never touch a session |
| **each node samples its own sessions, into a file of its own** | chosen. The command takes the latest of all nodes, relays included |

A node looks at 256 sessions four times a second, and notes each once a minute and at its end. A job appends those to the file with no fsync. A question has all sessions noted first, so a connected device is never silent.
The price is that a wiped node forgets. That can only make a device look more silent than it is.

Labels are the opposite case: they rarely change, and must outlast a rebuild. So they are an optional extension of the membership tree.

## Revoking

Revoking only where the device is a member would miss a grant that has timed out, one that a device brings back after a restore, and an old list that is granted again. So it goes to every space, those with the device first.
The journal gets one file for the command. A file for each space would have taken 2,000 fsyncs and listings of its folder.

A space that is created later does not know of the revocation.

## Times

Three nodes as processes, in a test build, at a load of 120 to 190 on 32 cores. The ranges are of three runs.

| spaces; devices | `cluster devices` | `cluster revoke` | that beside a frozen node |
|---|---|---|---|
| 20; 100 | 0.03 to 0.04 s | 0.11 to 0.12 s | 4.1 s |
| 2,000; 10,000 | 0.28 to 0.35 s | 5.2 to 5.9 s | 8.0 s |

Only one of those devices had connected. Revoking takes 2.6 s of the command's own CPU, with three connections for each space. Sharing those was not built.
