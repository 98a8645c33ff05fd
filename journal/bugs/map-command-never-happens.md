# A map command exits 0 and never happens

**Found by** a model testing the operator's tools.

**Symptom.** Of two commands that were given during a change, one was dropped. A repeat made a second key and a rival map. `replace-node --address` also dropped the zone.

**Cause.** Commands did not see proposals that waited their turn, and took any later version for their own.

**Fix.** Status has the proposals. A command takes up one that does what was asked, waits behind any other, and proposes again if its own loses. A review found that `--accept-loss` gave up the node of an earlier command too, which it no longer does.

A command with `--accept-loss` at first did not wait, since no choice may be possible before it, and so displaced a proposal that was left with `--no-wait`. It now gives the node up by a request of its own, which holds while any proposal does, and waits like the others.

**Left.** Writing `cluster.toml` only after the choice would not do: the new node needs the file while the others may be unable to choose.

**Cost.** `--no-wait` can wait.

**Test.** `a_map_command_waits_behind_another…` and `a_command_that_accepts_a_loss…` in `crates/cli/tests/restoring`.
