# Prior art: what carries over, and where it stops

The problem: a tablet that holds 8% of the bytes must agree with a full node on the heads of 3M trees, while 5,000 of
them change each second. These sources were opened before the design was fixed.

| source | what it does | what we took | where it stops for us |
|---|---|---|---|
| any-sync, commit f71a2470: `app/ldiff`, `commonspace/headsync`, `synctree` | Keeps (id, head) in a skip list in memory. Splits a differing range 32 ways, down to 256 entries, then sends those in full. Runs on a timer. A "probe" request returns one tree's root and heads without its changes. | Trees named by their root's hash; comparing (id, heads); an entry with heads and no content. | Each round trip reads live state on both sides, so changes in flight are differences. A leaf costs up to 256 entries for one change. One probe per unknown tree is 3M requests for a join. |
| Meyer, *Range-Based Set Reconciliation* (arXiv 2212.13567; the abstract) | Names the family: partition, compare fingerprints, recurse. Surveys which fingerprints are cryptographically safe. | That the fingerprint is a free choice, apart from the recursion. | We split that choice in two: see below. |
| negentropy 0.5.3 (crate source) | 16 buckets, 16-byte fingerprints, lists of 32-byte ids below 32 items, ordered by time. | Stateless answers. | It learns which ids differ and nothing else, and a changed tree is two differences. Measured in [comparison.md](comparison.md). |
| iroh-docs 0.101 (`ranger.rs`, `store/fs.rs`) | Splits in two, down to single entries. A fingerprint is an XOR, computed by scanning the range. | That scanning for fingerprints is workable. | Two-way splits mean about 20 levels at 3M entries, each scanning again. A writer can craft XOR collisions. |
| Rateless IBLTs (the README of the authors' Go library; the `do-riblt` crate) | A stream of coded symbols, about 1.35 for each difference, with no estimate needed beforehand. | The rival to beat without a cursor. | Both sides need a sketch as long as the largest difference, kept up on every change. |
| LtHash (folly's `LtHash.h`) | Adds 1,024 lanes of 16 bits; its authors rate that at over 200 bits of security. | The digest, with BLAKE3's extendable output in place of Blake2xb. | 2 KB of state, so one for each type, and none for ranges. |

The source of any-sync's SDK, which holds its skip markers, could not be had. That it writes a marker and a stub to two
stores, one after the other, comes from the project's starting design and was not checked.

## What follows

- All of these start from nothing on each connection. A tablet that has been away for a minute knows *when* it left,
  and that is worth more than any fingerprint: 40 bytes for a changed tree, against 60 for our own comparison and 233
  for negentropy's. So an ordered feed is the fast path ([feed.md](feed.md)), and comparison is the repair.
- One strong digest for each type decides whether two replicas agree. Range fingerprints only say where to look, so they
  can be two bytes long.
- A root is 16 bytes of nonce and an author. It travels with its stub, and nothing is ever probed.
