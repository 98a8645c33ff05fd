# Long batches and lagging links

[Admission](admission.md) left two things. Of the simulator's first 40 crowds on narrow links between nodes or on slow disks, 16 failed. And a backlog took 1.4 to 4 times as long as its links or disks needed.
Figures are from the simulator unless they say otherwise. The steps were taken in this order, and each was measured on top of those before.

## The simulator was wrong first

Its slow disk charged a job for what had been written before the job began. The log is written inside its job, so the fsync of a long batch was quick and the next one slow.
The first rule that took turns therefore gained nothing: nodes believed their disks to be fast. A job now says what it will write. The first two rows start from figures of the old model.

## What each step gained

| cause | change | gain |
|---|---|---|
| Each owner let a long batch in whenever its own last was saved, so a small write waited for three, and often for the next three | Owners take turns, in the order of their stages. A sender whose batch is being written is told to wait | With the next row: longest saves from 2.0–5.9 s to 0.5–1.7; sent from up to 2.3 times to 1.0; no node is unready |
| A small write that others held up took the window down to 16 KiB. Any idle co-owner then looked three times as fast, and got the devices | Such an answer is ignored. A node is only slow if it has met its limit, and no co-owner is queueing | On links, sent from 1.25–1.9 times to 1.0 |
| The first owner to finish a batch began the next, and a slower one wrote that together with the small writes | The turn ends when the co-owners have acknowledged, or after twice the own time | from two batches' time to one: 1.08 to 0.50 s |
| Two chunks of photos stood ahead of each quorum check on a link of 5 Mbit/s | One, if a chunk takes over 100 ms | 0.69 to 0.35 s |
| Devices took photos elsewhere that only waited for their second copies | They are told to wait while those keep coming | sent from 1.47 times to 1.00, but that crowd takes 11 s in place of 5 |
| After each narrowing the window for photos leapt to three times the disk's rate, since much of a file is written before its fsync is timed | A window grows slowly near its last limit | 0.78 to 0.45 s. Halving the allowed queue had gained nothing alone, and stays |
| Staged offers were always late, as they wait behind slices twice. So one batch went at a time, and at 100 Mbit/s the links idled | The time that slices take is allowed for. The slower co-owner sets the pace during every other heartbeat, which replaces guessing at half of the quicker one's rate | 40 devices at 20 Mbit/s: 46 s with a node unready for 27, to 29 s |
| Both links got each slice at once. One lost packets, was dropped as swamped, got the records in full from both co-owners, and never caught up. References also filled the streams' windows | A queue for each link; a reference counts a quarter | together, at 100 Mbit/s: 25.6 s with a node unready, to 12.4 |
| Slices overshot a short queue | An eighth of the window, not a quarter | the mean of 40 crowds' longest saves from 0.32 to 0.30 s, and the worst from 0.70 to 0.63. Half the queue as well gave 0.26 s for 3% of the rate, and was left: 25 ms is within a busy machine's own delays |

Now 38 of those 40 crowds pass. In the other two, one batch takes the disk 0.8 and 1.6 s.

## Writing a batch in pieces

A save behind a batch waits for all of it, since the durable part of the log is one offset. None of these was built.

| option | why not |
|---|---|
| Fsync it in slices | Small writes still lie behind it |
| Stage it in a file, and count that file as durable until the log has caught up | Each byte is written twice, and opening needs a second source of records |
| Write it ahead, at an offset beyond a gap | Three owners would have to foresee their logs' order. Sound records that were never logged would lie in the log's way |
| Splice it in like a copy | The best of them. But a copy's records cannot point to earlier changes of their trees, so it needs a new kind of file in opening, packs, parity and copies |

## Sharing out the devices

A crowd's time follows its busiest owner. A device first sends 4 MiB, and a move costs all that is held. Moves were allowed if that was an eighth of what the device had had saved, which a small backlog never reaches.
The budget is now a sixteenth of all that the node has logged, and only where links are the limit. A twelfth had devices send up to 1.17 times, since what is on its way is lost too.
A first window of 256 KiB on the device would make moves nearly free, and is the next thing to try.

## Photos

A node takes 1.15 ms of processor time for a photo of 70 kB, and 46% of that is on the saving thread. So the roofline is 1,900 a second on these cores. A third of that thread's time is in opening and writing the files, and no function has over 6%.
At a load of 60 on 32 cores, 620 a second were saved. With no delay in fsyncs it was 800, and with 24 devices in place of 6 it was 670. At a lower load the build from before these changes made 1,160. So processor time is the limit here, and 1,500 has not been shown.

## On real processes

These are from `checks/pressure`, but for the last two rows, which had a packet router. Other work kept the load at 55 to 120 on 32 cores, so each time is an upper bound. Each is one run unless it has two figures, and was made before the change under the table.

| scene | longest save; `sync` (0.6; 1 s) | sent (1.1) | over the links' or disks' time (1.25) | that before |
|---|---|---|---|---|
| 100 Mbit/s | 0.36; 0.32 | 1.01 | 1.11; 1.09 | 1.87; 1.93 |
| 20 Mbit/s | 0.40; 0.25 | 1.09 | **1.29** | 1.44 |
| one space | 0.49; 0.41, and **a node was unready** in the first of two runs | 1.10; 1.05 | **2.37; 1.26** | 2.36 |
| photos | **0.99**; 0.62 | 1.00 | **1.29** | 1.45 |
| long batches | 0.47; 0.37 | 1.05 | **1.49** | 1.42 |
| small changes | **1.11**; 0.95 | 0.93 | **6.6** | 6.6 |
| disks of 125 MB/s | 0.36; 0.40 | 1.04 | **2.2**, and it takes as long without the cap | 2.5 |
| loopback | 0.38; 0.33 | 1.05 | | |

| scene | result | target |
|---|---|---|
| 512; 256 MiB of memory | peaks of 243 to 284; 217 MiB. Saves took up to **0.89; 0.65 s**, and **a node was unready** in one of three runs with 512 | within it |
| a runaway space | none of 36 stops | none |
| fsyncs of 10 ms | **400 to 690** photos a second; a refill in 1.8 to **3.3 s** | 1,500; 3 s |
| a slow giver | 1.18 times the fast one's time | 1.5 |
| a grey node: cut off in five ways, or with 1 Mbit/s | `sync` in 0.65 s. With up to 30% loss it was 0.64 s, before these changes. The status names 15% loss, but not 5% | 1.5 s |
| regions 80; 300 ms apart | tablets that a far node serves save as fast as the others at the median: 219 against 218 ms; 668 against 659 | the nearest owner |

The rows for small changes and slow disks are bound by the processors here, and have not been profiled. In the simulator, slow disks take 1.04 to 1.35 times their time.

**Nodes that are starved of processor time have become slower.** Side by side at a load of 90, the scene with 512 MiB took 65 and 33 s, against 39 and 20 s before.
One slow fsync made all batches count as long, so it now takes eight in a row. One more pair then gave 47 s against 34. **So most of the loss remains, and its cause is not known.**
The other suspects are the slower co-owner's turn, which stops the quicker one wholly, and the slow growth of windows after a narrowing.
