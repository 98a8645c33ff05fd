# Checking returns, groups and the device's new store from outside

Ticks, groups, stored runs, fetching ahead and the mirrored outbox all came at once. A tester who wrote none of them ran real processes in network namespaces,
with debug builds on an overloaded machine. So the times are rough. Nothing here shows power cuts, crowds, or more than 8 nodes in a steady map.

## What ran

| runs | what | result |
|---|---|---|
| 14 | Clients' requests and answers, recorded under faults and checked against the promises. 3 to 7 nodes at the start; four with changes of map, three from 0.8.0, two with restores | no loss; one wrong answer |
| 5 | Returns and joins after 12,000 to 60,000 changes, on 0.2 to 1 Mbit/s. Nodes were wiped, restarted or given 64 KiB of history. The serving one was killed, and cache files were flipped, cut, swapped and removed | all equal to the writer's model |
| | In those, 480 fetches ahead of a catch-up, and 199 kills of a tablet | no head or value went back |
| 12 | A tablet on a tmpfs of 16 to 40 MiB, often beside a program that takes every free byte, with kills and damage to one copy of its outbox. Six began on 0.8.0 | no loss; one stall |
| 6 | Returns of 2 MB over 8 Mbit/s, with one node slow or paused | right answers; one stall |

## What was found

- **A true repeat failed with `key_reused`.** After a `leave` the device had forgotten the key, so it took another payload under it. The first write was then no longer known as a repeat.
- **A full disk held up refusals.** A demoted device with an outbox of under 1 MiB kept its writes as unsaved for the whole minute that was allowed, with its reserve untouched.
- **A device often stayed with a slow node.** A sound return took 2.2 s. With the node at 1 Mbit/s the device stayed in eight of nine, and took 11 to 18 s. At 200 kbit/s a `sync` ran out of its 35 s three times. A paused node was always left.

## What misled

The checker raised four false alarms, and each needed its object's story to tell.

| alarm | what had happened |
|---|---|
| a known object is missing | Its keyed creation was refused and discarded. The same key made it again later, with the same id |
| a history is out of order | A twin came after its original, as the manual says |
| a saved write has no event | It repeated a keyed write whose answer a kill had taken |
| a saved change is unsaved | The device was bringing it back to a restored cluster |

One run of the slow node showed no delay at all. It had slowed the node of the device's spare connection. The script now takes the node that has sent the most.
