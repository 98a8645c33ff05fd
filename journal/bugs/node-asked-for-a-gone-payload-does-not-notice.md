# A running node that is asked for a payload whose file has gone does not notice (open)

**Found by** a model testing the nodes.

**Symptom.** After its payload files were removed, a node told devices that it lacked them, and status stayed healthy until the scrub came by. Devices turn to another owner after 5 s.

**Cause.** `Files::read` takes a missing file for a payload that has not come yet. Only the scrub and a start compare the files with the log.

**Not fixed.** A request names a payload, not its record, and a node is often asked for one that it has yet to get. Looking for all files at each such request would let any member keep a node searching. A fix needs a lookup from a payload to its record.

**Test.** `payloads::a_node_that_is_asked_for_a_payload_whose_file_has_gone…` in the simulator's scenarios, which is expected to fail.
