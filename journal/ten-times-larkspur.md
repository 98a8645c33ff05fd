# What breaks first at ten times Larkspur

On paper, from the figures in [scale-0.6.0.md](scale-0.6.0.md). Ten times can mean two things, and all numbers here are
estimates.

## Ten times as many: 300 nodes, 20,000 spaces, 400,000 tablets

Each node's load stays the same, so what breaks is what grows with the number of nodes.

1. **The full mesh, first.** Every node follows every other, and each follower reads the shipper's one log for the few
   records that the two share. From 3 to 30 nodes the core thread went from 54% to 64% busy for the same load on 8-core machines, and
   from 66% to 91% on 4-core ones. Even at 0.37% for each peer, 300 nodes take over 100% before any work. Nodes that share no space should not be linked, and placement
   should draw owners from small groups, so that a node has tens of peers at any size.
2. **Changing the map.** Each stage closes every link and waits for every node but one. Among 300 machines two are often
   down at once. Stages would have to be kept for each group.
3. **Recovery** reads a node's co-owners' whole logs, which are never compacted. That grows with age, not with size.

The map itself, 300 entries and 300 hashes to place a space, is no problem.

## Ten times as hot: one space of 30M objects, 50,000 changes/s, 100,000 tablets

1. **The tablet's link, first.** Staying in step takes 3.8 MB/s, and the link has 2.5. Even heads alone take 1.8 MB/s. No
   work on the nodes helps. A longer beat helps only as far as the same trees change again. The space has to be split, or
   devices have to be able to leave a type out of their digest.
2. **The owners' core thread.** Three nodes save about 64,000 changes a second with nothing else to do. A space is never
   split across threads or owners.
3. **Relays hang off owners directly.** 100,000 tablets want 3 Tbit/s, or 1,500 relays at the default rate, and each relay
   takes the whole 20 MB/s stream from an owner. They would have to form a tree.
4. **History.** 768 MB holds about 80 s of changes. Tablets that are away longer compare, at 3 s of a core thread each.

A tablet's index would be 4.7 GB on disk. Its memory would grow far less, since only filters and block indexes are kept there.
