# A node that had lost only its payload files was ready

**Found by** a model testing the voting rules on real processes.

**How it showed.** With `payloads/` removed, the node was ready in 0.1 s and reported none missing. The other holder then lost its disk, and 36 of 40 photos were gone.

**Cause.** A start believed the ledger's offset before which every payload was held. Only the scrub looked, at 8 MiB/s, and one absent file raised no doubt about the others.

**Fix.** The index keeps a roll of the records with large payloads. Each start looks for every file on it, and checks its length, before the node is whole. So does a running node that finds one file damaged or gone.
[The design](../payloads-and-saving.md) has the other options, and the cost.

**Test.** `payloads::files::a_node_whose_payload_files_are_gone_or_short_is_not_ready_without_them`, and `payloads/node_without_its_payload_files_is_ready` in `checks/bugs`.
