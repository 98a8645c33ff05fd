# Slow albums that each fitted undid each other, and none was saved

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** There was no fault. The nodes had room for an album and a half, and six tablets on 400 kbit/s each had one of 8 MB. Three began 20 s apart, filled the disks between them and were all turned away. Their files were freed together, and the next three began.
At twice the speed, one went alone and was saved.

**Cause.** The [room that a node keeps](album-that-fits-one-owner-takes-the-others-room.md) for a batch lapsed 15 s after its last payload *began*, however steadily that payload was arriving. So any payload that took longer let the next batch in.

**Fix.** Each part that arrives renews the batch's claim (`payload/src/fetcher/claims.rs`). Co-owners follow a slow upload as it comes, so theirs are renewed too.

Never letting a claim lapse while its batch waits would need a message for a batch that is given up, and a frozen device would then keep the room.

**Test.** `dead_ends::of_slow_albums_that_each_fit…`.

**Again,** found by a model testing the fix. Links that fail for 20 s in every 50 still let each claim lapse.

| option | why not, or why |
|---|---|
| a longer fixed time | it only moves the limit, and always keeps room for devices that have gone |
| wait as long as the batch has been moving | fails on a link that is down for longer than it is up |
| **wait longer once a lapse has done harm** | chosen, and the only one built. A batch that comes back and finds no room shows how long its link was away. For an hour, batches that have begun then keep their room for twice that, up to 10 minutes |

Reading the code showed two more causes. The finished files of a batch whose link was down could be freed as orphans while the rest still had its room.
And on a tight disk a resumed payload was left out of the new claim, so its progress did not renew that. The three changes were not tried singly. The test is `so_does_one_on_links_that_fail…`.

**Cost.** On a nearly full disk, a slow batch keeps its room for as long as it takes, as one slow payload already did. In such an hour, one that has gone for good keeps it for up to 10 minutes. Links that fail for longer still lose their room.
