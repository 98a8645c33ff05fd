# What the fixes of 0.8.0 cost the main job

The JSON workload was cut to 98 s, which leaves one crowd of 1,000 tablets in each run. Each build ran with its own runner, by turns with 0.7.0, on a quiet machine of 32 cores.
No run broke a promise.

```sh
sed 's/^duration_s = .*/duration_s = 98/' workloads/headline-json.toml >workloads/cut.toml
instep-fleet run workloads/cut.toml --seed N --preload-seed 2 --cache D/cache --dir D/scratch --report r.json --summary
```

Times are in milliseconds. The crowd's are the median, the p99 and the slowest.

| seed | 0.7.0: crowd | longest save | 43a6a83: crowd | longest save |
|---|---|---|---|---|
| 1 | 5128, 5803, 6415 | 4537 | 5108, 5749, 5964 | 453 |
| 2 | 5132, 5795, 6229 | 4612 | 5019, 5647, 5841 | 331 |
| 3 | 5059, 5568, 6524 | 488 | 5049, 5503, 5887 | 424 |

| seed | 0.7.0: crowd | median and longest save | add5746: crowd | median and longest save |
|---|---|---|---|---|
| 1 | 6333, 7574, 7932 | 13, 4767 | 5510, 6238, 6646 | 16, 847 |
| 2 | 5036, 5645, 5986 | 12, 506 | 5138, 5984, 6459 | 17, 418 |
| 3 | 5057, 5676, 6080 | 13, 4546 | 5063, 5746, 5989 | 15, 382 |

- The saves of 4.5 s are gone. A median save takes 2 to 5 ms longer, probably for the second fsync on the device.
- In the second table, the host held back the machine's processors for 55 s in 0.7.0's first run, and for 25 s in the other's second. Those are each build's worse runs by the tablets with real stores.
- In that second run, the selected types took 5.4 s at the median, where all other runs have 1.9 to 2.3 s. **The cause was not found**, and may be more than the host.
- Processor time over all of a run rose by 7% and 3% for seeds 2 and 3.

## After the fixes to the feed, to heads and to room

| seed | 0.7.0: crowd | median, p99 and longest save | 765af73: crowd | median, p99 and longest save |
|---|---|---|---|---|
| 1 | 5281, 6017, 6204 | 13, 258, 4511 | 5476, 6744, 7173 | 17, 258, 550 |
| 2 | 5017, 5434, 6601 | 13, 98, 4431 | 5080, 5584, 6030 | 16, 118, 356 |
| 3 | 5034, 5516, 6231 | 12, 90, 4586 | 5139, 5778, 6053 | 17, 169, 373 |

- No run broke a promise. The crowd's p99 is 0.15 to 0.7 s later in each pair, and a median save 3 to 5 ms longer.
- In the worst run the host held back the machine's processors for 26 s, against 7 s in its pair.
- The selected types took 1.9 to 2.0 s at the median in all six.

## After each `Ping` came to name its batches

| seed | 0.7.0: crowd | median, p99 and longest save | 123bbcb: crowd | median, p99 and longest save |
|---|---|---|---|---|
| 1 | 5454, 6177, 7043 | 13, 353, 1097 | 5451, 6376, 6596 | 17, 237, 613 |
| 2 | 5069, 5713, 6368 | 14, 165, 530 | 5107, 5659, 6449 | 18, 131, 386 |
| 3 | 5053, 5592, 6253 | 13, 94, 4666 | 5062, 5609, 5935 | 17, 173, 425 |

The nodes took 210, 213 and 212 core-seconds with 0.7.0, and 213, 219 and 213 with the other. No run broke a promise.

## With a node that falls silent

The same, with `workloads/targets/headline-silent.toml`.

| seed | 0.7.0: crowd | median, p99 and longest save | 0b7b777: crowd | median, p99 and longest save |
|---|---|---|---|---|
| 1 | 5217, 6654, 9401 | 14, 144, 944 | 5438, 6984, 7689 | 17, 280, 1271 |
| 2 | 5009, 6161, 9205 | 13, 99, 4630 | 5023, 6083, 6674 | 15, 127, 989 |
| 3 | 5050, 6421, 9281 | 13, 98, 4499 | 5075, 6432, 7056 | 16, 181, 977 |

The returns of over 9 s are gone, and the longest save is within the promised 1.3 s, once by only 29 ms. In that run the host held back the processors for 21 s, against 5 s in its pair.

## At the end

The node dies again, as in the first tables.

| seed | 0.7.0: crowd | median, p99 and longest save | a8c9e80: crowd | median, p99 and longest save |
|---|---|---|---|---|
| 1 | 5511, 6364, 6703 | 14, 461, 1174 | 5298, 6247, 6529 | 17, 211, 455 |
| 2 | 5043, 5473, 6510 | 13, 102, 512 | 5080, 5679, 5963 | 17, 91, 394 |
| 3 | 5102, 5758, 6599 | 13, 142, 4658 | 5074, 5501, 6104 | 17, 109, 352 |

- No run broke a promise. The crowd is as quick as it was, within the spread of the runs. A median save takes 3 to 4 ms longer.
- The nodes took 208, 202 and 201 core-seconds with 0.7.0, and 210, 221 and 214 with the other: 1% to 9% more.
- The host held back the processors for 6 to 16 s in 0.7.0's runs, and for 3 to 5 s in the others, which favours those.
