# A running node whose payload files had gone seemed healthy

**Found by** a model testing the nodes.

**How it showed.** After its payload files were removed, a node told devices that it lacked them, and `cluster status` counted it as a current copy until the scrub came by, which can take days.

**Cause.** Only a start and the scrub compared the files with the log, and the scrub goes at the pace of reading every byte.

**Fix.** A patrol goes round the roll of payloads and only looks whether each file is there, a thousand a second (`node/src/payloads/patrol.rs`). The first that has gone has all the others looked for at once, and the copy is not current from then on.
The patrol also looks up the payloads that a device or a peer has asked for in vain, in the histories of their trees. Any member can ask for ones that do not exist, so that reads 256 changes a second at most.

**Test.** `payloads::files::a_running_node_whose_payload_files_go…` and `a_node_that_is_asked_for_a_payload…` in the simulator's scenarios.

**Cost.** Up to a thousand files are opened each second, in a job. One file among a million can be gone for a quarter of an hour.
