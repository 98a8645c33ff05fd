# The feed's bytes: codebooks and shorter names

**Problem.** A return in the main job with JSON took 13.4 MB, or 5.35 s of its link. Among 10,000 tablets that left no room within 6 s, and each 250 KB is 0.1 s.
A tablet in step took 289 KB/s, against a target of 245.

## Where they went

`cargo run --release -p instep-fleet --example bytes -- workloads/headline-json.toml` encodes a minute of the main job and counts by field. It leaves out frames
and TLS, and a real return covers about 63 s. Sizes are exact. Times are from a busy machine, and about twice a quiet one's.

| field | a return, KB | in step, KB/s | can it be less? |
|---|---|---|---|
| heads, signatures and nonces | 9,712 | 182 | no, unless a hash gets weaker |
| payloads | 2,157 | 53 | yes: they are text |
| names of stubs | 320 | 28 | yes |
| names and parents of changes | 300 | 5 | a little |
| authors, times, sizes and tags | 75 | 4.5 | with 2,000 authors, 1,400 and 28: each batch repeated their keys |

Half-aggregating the signatures would save 1.1 MB, but a tablet could then never offer a change back to a restored cluster.

## Payloads

An earlier round [had dismissed dictionaries](catch-up.md#compression), which saved 2% of the payloads. The roofline said that a third was spare all the same. zstd only finds
repeats, and has one table of odds for all other bytes. So it pays about 6 bits for each digit of a time, and for a word it pays the distance back to its last use.

| a minute's 6.65 MB, in KB | in pieces of 700 | in flushes of 6 to 16 |
|---|---|---|
| zstd, level 9 and level 3 | 2,171 | 3,173 |
| zstd with a trained dictionary of 64 KB for each type | not tried again | 2,329 |
| columns for each field in each piece | not built: by estimate 1,800, and no gain in a flush | |
| **a codebook** | 1,141, and 56 for three codebooks | 1,176 |

A codebook cuts payloads into punctuation with keys, words, and single bytes. Each field has a table of odds for each place in its value, and rANS codes by those.
Nothing in it knows of times, ids or the runner's generator. It came out a fifth *below* the roofline, which had been an estimate from general compressors.

To see whether it holds for data that nobody here made, it learned the first half of each of these and coded the second (`--example bytes -- FILE.jsonl`).
The first five are from the npm package `vega-datasets` 3.3.1, with one record to a line.

| payloads in KB | raw | pieces: zstd | codebook | flushes of ten: zstd | with a dictionary | codebook |
|---|---|---|---|---|---|---|
| birdstrikes | 2,000 | 90 | 44 + 3 | 396 | 144 | 49 |
| flights-20k | 882 | 117 | 66 + 1 | 260 | 157 | 77 |
| movies | 645 | 85 | 44 + 6 | 173 | 96 | 46 |
| football | 430 | 29 | 27 + 2 | 103 | 67 | 31 |
| earthquakes | 609 | 60 | 60 + 4 | 122 | 72 | 67 |
| a crate index | 4,811 | 474 | 339 + 29 | 992 | 615 | 343 |
| packages' names and descriptions | 2,542 | 817 | 519 + 23 | 1,273 | 849 | 541 |

Where fields repeat each other, as an earthquake's id does in its links, zstd wins in long pieces. So each batch takes the shorter of the two. Random payloads get a codebook of
authors alone, and are no longer than before.

**Data drifts.** In a sample of half a minute, every time has the same hour and each second comes up often enough to look like a status. Both were found by thinking, since
the generator's times are random. A place that has had a digit now has small odds for all ten, and a whole value becomes a token only if it lasts through a quarter of the sample.

**Its price is the tablet's processor.** zstd inflates a return's payloads in 6 ms. The first decoder took 80, waiting for a cache miss or a mispredicted branch at each of
2.6M symbols. Entries of 16 bytes, no branches, and four lanes in turn brought that to between 35 and 50 ms, or a twentieth of the tablet's budget for a catch-up. In step it is 0.1% of a core.
A node encodes a piece faster than level 9 did.

### How it travels

| option | |
|---|---|
| in each piece | 20 KB in 60 |
| kept by the tablet, and alike on all owners | saves 56 KB, but owners would have to agree on it, and it would be one more thing on a disk to erase |
| fetched when a batch names an unknown one | frames would wait behind a round trip, and use up the credit that its answer needs |
| **in front of the first batch that needs it** | a session remembers one name for each type. A change of node costs the codebooks again |

A run never waits for a codebook: the first devices of a crowd get a piece or two by zstd while it is learned. It is not replaced during a crowd, whose cached runs would then
be by two, so that each tablet was sent both by turns.

## Names of dense stubs

A name had 7 bits to spare, so that few fitted a second tree and the tablet could try every reading against a checksum. With a checksum that is linear, it can solve for
the reading, and 50 rivals in a group cost no more than two did. Names now have 3 bits to spare, and their gaps go in Rice's code: 8.1 bits for 12.5, or 120 KB of a return.

Naming a tree by its rank would take 4.9 bits. But the node would need every type's ids in order as at each cut, which a relay has not got, for 90 KB more.
