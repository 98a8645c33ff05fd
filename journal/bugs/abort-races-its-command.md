# An abort races the command that it is to end

**Found by** `checks/reshaping --storm`, and the last row by reading. It was never released.

| symptom | cause | fix |
|---|---|---|
| `add-node` succeeded, `abort` failed, and `cluster.toml` kept the old map, so no new node could start again from it | `abort` took the draft out of the file just as that was proposed | it puts the chosen map back, and goes on to withdraw it |
| after a successful `abort`, `replace-node` drafted the same change again. `remove-node` would have carried it out | its map was chosen and withdrawn between two of its looks, which it took for a rival's win | it ends once the newest map follows or outranks its own |
| the withdrawal had the version of a draft that had waited behind the change, so a device with that draft would never take it | only rivals with the same predecessor were outranked | one more map, with a higher version |

**Tests.** `an_abort_says_why_it_waits…`, `a_command_that_has_missed_both…` and `an_abort_outranks…` in `crates/cli`.
