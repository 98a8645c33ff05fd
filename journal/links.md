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

## Limits

At 1.5 s, dialling and asking take half of every 10 s between cuts, and what is in flight is lost. Uploads then send about 1.3
to 1.4 times their bytes. One change of 16 KiB, and one step of a comparison, still cannot be split.
