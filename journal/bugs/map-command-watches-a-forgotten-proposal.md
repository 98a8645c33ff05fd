# A map command says "copying" for ever once its proposal is forgotten

**Found by** a model testing the fixes to restores. The only node that had the proposal of `replace-node --accept-loss` was wiped, and started with the updated cluster file.

**Cause.** An empty node reports the map of its cluster file. The command took that for chosen, and went on to watch a change that nobody was making.

**Fix.** It takes a map for chosen only once a node with a confirmed map answers. If that has no proposal, it proposes again.

**Cost.** While only empty nodes answer, `--no-wait` waits too.

**Test.** `restoring::a_map_command_proposes_again_if…` in `crates/cli/tests`.
