# A new address is never chosen

**Found by** trying each command after a power cut from which one node did not return. It was never released.

**Symptom.** All nodes restart, one of them at another address. `set-address` then waits for ever and prints nothing, and that node's spaces save nothing.

**Cause.** Its peers cannot vote before they have read it, and they dialled the address of the map in force. Among nine nodes they are a majority.

**Fix.** While a proposed or chosen map has another address for a peer, half of the dials go there. Not all, since that address may be mistyped. A command whose vote takes over 5 s names the nodes that cannot vote, and those that they wait for.

**Test.** `a_node_that_has_another_address_after_a_power_cut…` in `crates/cli`.
