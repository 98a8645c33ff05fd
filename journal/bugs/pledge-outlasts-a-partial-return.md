# A third owner that was back for only one of two pledged owners could not be used

**Found by** the simulator's checks of progress, which were then loosened, and shown on real processes by a model testing the voting.

**How it showed.** A and B were pledged. C came back, and reached A alone. If B's disk was full, the space saved nothing although A and C were sound. Otherwise a tablet that reached only C was not served.

**Cause.** A pledge ends only once both partners have withdrawn. B could withdraw only after reading C, or after asking C whether it had its payloads. Both took a link between B and C.

**Options.**

| option | why not, or why |
|---|---|
| End A's pledge once B has erased its note, and leave B's standing | A holds B's note, and would have to go on withholding acknowledgements for payloads. After a lost disk it would heed B's pledge, and the wait would be back |
| Pass B's question on, beside the direct one | Two ways to one end, and a stale answer could pass for a fresh one after B has restarted |
| **Always ask by way of the partner, and name the asker's boot** | Chosen. It replaces the direct question, and B keeps no state for it |

**Fix.** The direct link had shown that nothing from an earlier boot of B could still reach C. C now says so itself, for the boot that the question names (`rules/src/release.rs`).

**Tests.** `going_on::the_third_goes_on_with_the_one_partner_that_it_reaches` in `crates/node`. In the model, the scope `FullDisk` requires the same from every state, and two new flaws show that both uses of the boot are needed.
The simulator's checks of progress excuse no partial cut any more. A test of pledging again had relied on this wait, and now gets its half-withdrawn pledge from a payload that C lacks.

**Cost.** A release without reading takes one more round trip.
