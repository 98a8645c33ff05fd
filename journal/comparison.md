# Comparing without a cursor

**Problem.** A tablet with no usable cursor has up to 5% of 3M stubs wrong. The aim was at most 80 bytes for each changed
tree at 150,000 differences, 200 at 10,000, and fewer than every range-based peer at any size, on a tablet with 64 MB.

## Options

Measured by `cargo bench -p instep-compare --bench peers`, on a busy machine, so times are rough. Bytes for each
changed tree, both directions:

| method | d = 1 | 100 | 10,000 | 150,000 | ends with |
|---|---|---|---|---|---|
| ranges (kept; as first built, with 2-byte fingerprints) | 1,031 | 166 | 84 | 60 | the new heads |
| negentropy, ordered by time | 3,272 | 1,116 | 539 | 233 | hashes of what differs |
| `do-riblt` | 120 | 111 | not run | not run | hashes |
| cached rateless IBLT, 32-byte items | 240 | 109 | 107 | 108 | hashes |
| cached rateless IBLT, 8-byte items, then stubs | 112 | 95 | 91 | 91 | the new heads |

`do-riblt` walks the whole set for each symbol: 5 s a side for 100 differences, which would be minutes for 10,000.

The last row is the IBLT as we would have used it, and it stays in the benchmark (`benches/peers/sketch.rs`). It wins
below some thousands of differences, by at most a few kilobytes in all, and in round trips (2 against 5 to 19). It loses
by a third at 150,000, where bytes are seconds. It also needs a sketch of 450,000 cells (7 MB) on every tablet, which
takes 2 s to build or has to be updated and stored with every stub, and a way back from a hash to its tree. The ranges
need no memory between asks. They were kept.

## Why the ranges are this cheap

- **Short fingerprints.** A collision only hides a difference. The digest shows that, and a second pass with a new salt
  finds it.
- **The fan-out follows the density.** The share of children that differ in one answer sets the next split, at about
  eight children for each expected difference. A dense slice goes to leaves of 3 to 8 entries in one step.
- **At a leaf the device sends its hashes and the node sends what is not among them.** That is one round trip, half of
  it on the idle uplink.
- **A prefix in place of a root**, wherever both sides have as many trees in the leaf: 40 bytes against 50.

## Scans, not bytes

Bytes were well inside their targets, but the time was not, and it went into scans. Every slice was asked about before the
first answer had shown the density, so each went down in small steps, with a scan at both ends for each. With two bytes a dozen
of 150,000 differences collided, and the second pass, cheap in bytes, scanned everything again. Now one slice is probed first,
and fingerprints have three bytes (e3cd79d).

The `peers` benchmark, one run of each on 32 virtual AMD EPYC cores under a load average of about 25:

| changed trees | bytes each: 5fcfa8f | now | round trips: 5fcfa8f | now | node and device CPU, s: 5fcfa8f | now |
|---|---|---|---|---|---|---|
| 1 | 1,859 | 2,414 | 6 | 7 | 0.10, 0.10 | 0.10, 0.10 |
| 100 | 188 | 237 | 11 | 12 | 0.12, 0.13 | 0.16, 0.16 |
| 10,000 | 90 | 105 | 10 | 7 | 0.24, 0.24 | 0.15, 0.15 |
| 150,000 | 60 | 69 | 24 | 12 | 0.48, 0.55 | 0.20, 0.27 |
| all, from empty | 50 | 50 | 181 | 172 | 0.38, 1.97 | 0.24, 1.66 |

So dense differences take half the round trips and under half the CPU, for 15% more bytes. Sparse ones are worse on every count
but the first row's CPU, and at 10,000 the IBLT of 8-byte hashes (91) now takes fewer bytes.

A real tablet that had missed 60 s of the headline space, with its cursors forgotten, on an unshaped link to nodes of 5fcfa8f
(three runs each, load average 70 to 80): 3.4 to 4.1 s and 3.6 to 4.2 core-seconds before, and 1.5 to 1.6 s and 2.1 to 2.3 now, for
23.6 MB against 22.7.

## What was left out, and wrong guesses

- The starting design keeps range sums in a prefix tree in memory. That only helps when almost nothing differs, and
  needs upkeep on every write at both ends. Scanning 3M entries takes 0.1 s, in slices of at most 32,768, so there is
  no tree. The price is about 1 KB and one scan for a single difference, where negentropy's sorted vector takes 0.01 s.
- A first version allowed eight asks in flight. That looked ample for a 150 KB pipe, but sparse differences make many
  tiny asks: 39 round trips for 100 differences. The window now counts expected bytes, and that case takes 6.
- Joining was going to store how far its listing had got. It need not: a slice in which the device has little is
  listed, and one that it has is a single fingerprint.
