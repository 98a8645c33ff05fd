# Spaces with long changes never get through a link that is cut often

**Found by** a review, as a doubt about [the turns that spaces take](later-spaces-never-sync-on-a-link-that-is-cut-often.md). The simulator then showed two ways, at 20 kbit/s and 1.5 s with a cut every 10 s.

| symptom | cause | fix |
|---|---|---|
| Of 50 spaces with one photo of 30 KB each, two still lacked it after 400 cuts, and had not moved for the last 200 | A turn ended with the heads. So the payload was asked for behind the subscriptions of spaces that lacked nothing, and the order repeated itself such that these two always came just before a cut | A turn lasts while the space waits for a large payload, up to its 16 KiB |
| Of 90 spaces with one change of 15 KB each, two had it after 400 cuts | A space that needed more than one connection went to the back of the line. A device keeps the beginnings of 64 frames, so each was dropped before its next turn | The first space keeps its place through four cuts, which is enough for the longest change |

**Wrong guess.** The doubt was about 50 spaces with long inline changes. Those do get through, in two connections each.

**Tests.** `cuts::every_one_of_many_spaces_gets_its_photo` and `…gets_a_change_that_is_longer_than_a_connection_lasts` in `crates/replica`. They take 209 and 178 cuts.

**Cost.** A space that cannot get through at all holds up the next for four connections, not one.
