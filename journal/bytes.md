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
2.6M symbols. Entries of 16 bytes, no branches, and four lanes in turn brought that to between 35 and 50 ms, or a twentieth of the tablet's budget for a catch-up.
In step the guess was 0.1% of a core, from a warm cache. A real tablet spent a tenth of its time there, since the tables had left the cache by each next frame. Reading them
through in order first halves that: 4 KB of payloads took 270 to 300 µs after the cache was swept, and now take 120 to 160.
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

## Names in step: not done

A tablet in step now takes about 253 KB/s: 289, less the 36 that the benchmark shows. **The target of 245 is missed.** Of the rest, 182 are fixed, 20 are payloads,
14 are frames and TLS, and 33 are names and parents, which could be 8.

A beat's stubs are too sparse for a scan, so they keep their 64 bits, by which the filters of the tablet's index are keyed. Two ways round that were worked out, and neither was built.

| names of 32 bits, which would save 17 KB/s | its price on the tablet, by estimate |
|---|---|
| looked for in every layer of the index | 40% more reads of blocks |
| filters keyed on 32 bits, and a full search for the 3% of groups whose checksum then fails | half a percent of a core, a second pass under the lock, and a migration of the filters |

The tablet's processor is further from its target than these bytes are from theirs.

## Large payloads

A patch of over 16 KiB went as it was. Each piece of a chunk is now compressed by itself, so a transfer still goes on from the very byte, and hashes and files are as they were.
A piece takes as much text as fills a frame once it is compressed, since the links that gain most have frames of a few hundred bytes. In the simulator 174 kB of readings take about 20, either way.
A photo costs one trial of 2 KiB for each frame. Keeping payloads compressed on disk would spare a node the work for each reader, but the pieces' bounds depend on the link.
