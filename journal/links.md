# Thin and long links

## The problem

On 64 kbit/s a tablet received nothing, and with a round trip of 3 s it saved nothing. Under load, saves took over 10 s on good
links. There were four causes: silence was counted in TLS records of 16 KiB; a dial had 5.5 s at most; frames and chunks of
over 100 KB were lost whole at each cut; and a device with 2 MiB of unapplied feed stopped reading its sockets, verdicts included.

## Choices

**Credit from the device, marks to the node.** A window measured by each sender would have been one piece of code, but needs a
receipt for nearly every frame, which doubles a node's system calls for a thousand live devices. The device instead renews its
credit after a quarter of the window, and marks only long frames. It also keeps its measurements across nodes, so a failover
starts at full speed.

**Short messages, and fragments only as a last resort.** Fragments let a verdict overtake anything, but a cut still loses the
whole message. So feed frames, pulls, listings and payloads are made short, and fragments cover what is left.

**A slow dial is passed over, not ended.** A patience that grows with each failure needs several rounds to reach a dial of 10 s.
One that starts long makes a frozen node expensive. Keeping the first dial to each node alive costs three sockets.

**Co-owners pull an upload.** Pushing each piece to them has no flow control, and would queue ahead of saves between nodes.
Asking them only once the device arrives does not help when the first owner is dead.

**Descriptors are shared beneath the store.** Closing files in each of the store's parts would have needed the same care about
renames and removals several times over.

## What failed

- Adding the *estimated* queue of the downlink to the upload's window doubled what a cut lost. The echo carries the node's
  clock, so that delay is now measured.
- Taking half the dial as the round trip is wrong behind anything that answers for the node's TCP. The first echo replaces it.
- Short listing answers were not enough. After each cut the listing began at the start of its slice, and at 64 kbit/s and 1.5 s
  never reached the end. It now skips to the part of which the device has little.
- Going back to the owner of choice in the middle of a slow catch-up threw the trailing content away. A busy link now stays.
- Giving turns only to spaces with input missed one that waited for the fsync at the end of a `sync`. Whatever waits for
  something shared now takes part in every turn.

## The worst link: 20 kbit/s, 1.5 s, and a cut every 10 s

Each figure is one run of `--example thin`, with jobs that the steady link takes 60 s for.

A trace of one connection shows where its 10 s go. The dial ends at 3.2 s, and the subscription, or the node's request for a payload, at 5 s. A download's first request
then takes until 6.5 s. So 9 KB come down, or 12 KB go up, for 0.7 KB of handshake each way. The last 0.75 s of an upload is lost whatever the window, and so is half a frame.
That puts the floor at about 1.4 times the bytes for an upload and 1.3 for a backlog, which needs no request.

| change, by itself | catch-up | download | upload | backlog | |
|---|---|---|---|---|---|
| before | 2.02× in 719 s | 1.38× in 258 s | 1.62× in 175 s | 1.62× in 135 s | |
| **pulls limited to what the link can bring** | 1.34× in 250 s | 1.39× in 258 s | 1.62× in 170 s | 1.77× in 135 s | kept; it does not touch the last three |
| **and frames of one TLS record measured together** | 1.36× in 259 s | 1.37× in 249 s | 1.60× in 169 s | 1.46× in 130 s | kept; see below. The backlog also has the next change |
| in place of that, a window of 5/8 of a round trip after a cut | 1.31× in 247 s | 1.38× in 258 s | 1.44× in 198 s | 1.41× in 145 s | dropped: it still misses, and uploads at 64 kbit/s and 1 Mbit/s took 17 to 28% longer |
| or frames of half the least size | not done in 7 minutes | 1.26× in 229 s | 1.61× in 175 s | 1.83× in 145 s | dropped |

Each connection had begun with 32 pulls, since the window of requests starts at 64 KiB. They left in one TLS record, which took 2.3 s to go up, so one or two were answered before the cut.
The simulator has no TLS records, and showed only the wasted requests.

Limiting the pulls made the catch-up at 20 kbit/s and 0.1 s worse, from 1.16× to 1.42 and 1.63×. That uncovered a fault in measuring: a beat and an answer came out of one TLS record, the beat ended the
span, and the answer seemed to have taken 20 ms. The device then believed in 240 kbit/s, and asked for answers that no connection lived to bring. With that fixed it takes 1.15× and 84 s, where it took 98.

Not tried: sending requests with the subscription, which would give a download 5 s of each 10 in place of 3.5.

**A writer got its own backlog back,** 0.84 to 0.97 times at 20 and 64 kbit/s, against 0.15 at 1 Mbit/s. An author gets a run of its own from 4 KiB on, and a thin link brings a kilobyte at a time.
The limit now follows the size of its frames, which gives 0.30 to 0.34. What is left is a verdict, an echo and a frame with a cursor for every three changes.

## Failover on good links, against 0.5.0

The stories of `stalls.rs` were played in both versions, in simulated time, with a round trip of 60 ms and each owner as the victim. A reader at 20 Mbit/s was added, with four phases of the fault.
Each cell has the longest time in 0.5.0, and then now, in ms.

| the node is | small save | photo | save after a restart | a live change is read | added to a catch-up |
|---|---|---|---|---|---|
| killed | 130; 130 | 450; 460 | 430; 430 | 288; 305 | 498; 404 |
| wiped | 130; 130 | 450; 450 | 430; 490 | 288; 305 | 498; 404 |
| frozen | 360; 350 | 1,830; 1,810 | 600; 600 | 4,447; 4,447 | 4,563; 4,332 |
| without power | 360; 350 | 1,750; 1,810 | 430; 430 | 4,447; 4,447 | 4,634; 4,332 |
| cut off from its peers | 510; 580 | 1,830; 1,740 | 710; 770 | 6,592; 6,595 | 0; 0 |
| cut off from the device | 360; 350 | 1,740; 1,770 | 600; 600 | 4,447; 4,447 | 4,563; 4,563 |

No cell is worse by more than about a round trip. Where a node is cut off from its peers, the likely cause is that the hedge now allows two round trips from the first save on.
In 0.5.0 it allowed twice a mean that began at zero, and these writers have saved only three changes.

## Limits

One change of 16 KiB, and one step of a comparison, still cannot be split. On the worst link, with 3.5 s of each connection left for it,
the one change of 15 KB in `--seconds 6` had not come down after 15 minutes. Fragments would have to outlive their connection.
