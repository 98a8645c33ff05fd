# Keeping the payload of a change that only one owner has logged

**The problem.** An owner logs a change once a co-owner holds its large payload. The co-owner learns of the record a moment later, or never, if the first is cut off just then.
Recovery, two-owner mode and changes of map all go by records, so none of them made up for that copy. The change was still shown in the end, [perhaps with no payload anywhere](bugs/unsaved-change-is-shown-without-its-payload.md).

**The invariant.** From the moment that any log has a record, its payload is on two owners, or on one while the other counts as having lost data.
It cannot be "both holders know of the record": one of the two has to log first.

## Options

Two things can be proved. A change must sometimes be shown with one copy in reach, since the silent second holder may have shown it already. And once a record is in a log and its bytes are nowhere, a log that is finished in order can only show it or stop for good.
So the bytes must not go, or the record must not spread.

| option | why not, or why |
|---|---|
| `Hold` carries the record, and the second holder logs it | That only swaps the roles. The taker then has the payload without a durable record, and may restart |
| A follower takes a doubtful record only with its payload | A stream carries all spaces of a pair, so one photo of 8 GiB holds up the others. At a fence that would be the usual case, since links close under records that are on their way |
| A follower that has gone on without the shipper lets such a record [lapse](claims-to-names.md) | A lapse costs the shipper a refill. And it has a hole: a new owner must read the old logs before it can tell what was never saved, and has taken the record by then |
| A node in two-owner mode ships to the third only what its partner has acknowledged | It ends one way of five, and a dead partner stops that stream for all spaces |
| A starter copies every file that has no record | Half an album would keep its room for as long as an owner is dead, which was [a bug](bugs/uploads-without-their-batch-keep-room.md) before. Listing all files also costs each start |
| The taker makes a claim that names the payloads, as for names | A claim that comes before the bytes cannot be met if the taker dies in mid-transfer, and would block two-owner mode after an everyday crash. One that comes after them costs a round trip, and a blocking write of the ledger in two-owner mode |
| **The second holder's answer is itself a claim: a *deposit*** | Chosen. It exists only where the bytes do, takes no message of its own, and stops no stream |

A deposit is a record as far as payloads go, so the arguments for receipts and fences hold for it unchanged. It ends by the rule of claims, `Claimer`. It is a new stored fact, and nothing could go in its place: no existing one names a payload without a record.

## Details that took thought

- **Who is told.** Only a partner and a new owner, since everybody else reads the taker itself. Telling all peers would let a stale deposit outlive its payload on a node without room.
- **Ending.** Each `Pong` has the time of the oldest request on which its sender may still log. That is one number however many batches wait, and needs no question and no timer.
- **A deposit outlasts its record's arrival** while the payload is missing. A wait covers the log up to a mark, and a record that comes after the mark would otherwise take the payload out of the wait.
- **Albums.** Making a deposit of each payload as it arrives would bring back the half album that keeps its room. So an album asks twice. The second time begins when the taker has the last payload, and so overlaps that one's second copy. Only each further 256 payloads cost a round trip.
- **Two-owner mode.** Both partners can restart without the third, so the deposit has to be durable before the answer. The usual write of the ledger holds all outputs, which would have slowed every space. This one holds only the `Held`, and begins when the request arrives, beside the fetch.
  A start drops such an entry if the file is not there.
- **Old disks.** They can bring a record back after its deposit has rightly ended. That is what lapsing is for, and the node is refilling anyway.

## The model

The first world had passed with a payload all along, and I took that for a gap in its scopes. It has no rule for giving a payload up, so it was safe by waiting for good, and its check of progress excused that.
`deposits` is a world of its own with the invariant above, in millions of states, with old disks or with a change of owners. Each of eleven parts of the rule has its counterexample, the shortest in five steps.

It found two things that I had not thought of:

- **Way 4,** in which the taker leaves the map. Deposits end it with no further rule.
- **An orphan was freed on the word of a wiped partner.** A node without room may rely on a co-owner's file that has neither record nor deposit. In two-owner mode that co-owner read only its partner before freeing the file. The partner now has to have recovered.

It leaves out restarts during the fence, a second change of map, and batches. The seeds play those.

With deposits switched off, 9 of the first 61 seeds that have a payload episode fail: five show a change with one copy of its payload, and in four a record lapses.

## A node that sleeps through two moves

At first a deposit ended once its taker had left the space and the present owners had answered. A sleeper that came back as an owner then had to name its records, so that they could lapse. That had two holes: the sleeper forgot its sleep at a restart,
and a follower objected only while it heard from the third owner.

| option | why not, or why |
|---|---|
| Store the sleep, and let the follower wait until it has read the third owner | Two sleepers make a circle: the third cannot read either before the other. Letting them object to each other sets two logs apart, and closes a space that has lost nothing |
| The follower holds the stream until it has the payload | A stream has no such pause, and the fetch uses the same link |
| **The deposit does not end** | Chosen. The invariant then holds with no further argument, and the sleeper's rule for payloads is deleted |

So a deposit that passes the fence of a move away from a node that stays in the map is *lasting*. It still ends with its record, which the device's next offer brings, or on its taker's word. What is left is the room of a payload whose
taker lost the space in that very round trip, and whose author never came back. The model has this move, and counterexamples without the lasting and without its telling.

The same reading showed that a restart also let in a sleeper's unsaved *deletion*. A claim cannot last, since it blocks writes. So the sleep is stored too.

## What it costs

The median of 41 saves in the simulator's virtual time, with round trips of 4 ms, fsyncs of 5 ms and payloads of 50 kB:

| save | without deposits | asking again after the last copy | asking again after the last upload |
|---|---|---|---|
| one photo | 45.9 ms | 45.4 ms | 45.4 ms |
| one photo, in two-owner mode | 46.7 ms | 47.2 ms | 47.2 ms |
| ten photos | 57.3 ms | 61.1 ms | 56.7 ms |
| ten photos, in two-owner mode | 57.4 ms | 68.6 ms | 58.1 ms |

The last column is what stands. Real disks were not measured: two-owner mode makes up to one more fsync for each photo, beside the payload's own.

- A batch that an owner was about to log when it went away keeps its room until that owner is back or replaced. Logged a millisecond later, it would have kept it for good.
- A `Pong` is about 20 bytes longer, and a deposit takes about 130 bytes of the ledger, mostly for one round trip.
- The salvage no longer takes back an unsaved change with a large payload. Its device offers it again.

## What is left

- A node of 0.10.0 makes no deposits and takes none over. So the three older rules for payloads in two-owner mode stay. Some of them may be needless once that release is gone, which the first model would have to show.
