# Idle strangers fill a node

**Found by** a model reading the journal's admissions.

**Symptom.** Keys that connected and never asked for a space kept their places, so they could fill `--max-devices` and keep members out.

**Cause.** Only a connection that had been refused gave way.

**Fix.** On a full node, so does the oldest whose key has not been let into any space within 5 s. It goes by the key, since a member's further connections for payloads ask for no space.

**Test.** `a_full_node_lets_a_device_in_for_one_that_is_no_member_and_not_for_a_member`.

**Cost.** On a full node, a member that has waited over 5 s for its first answer can be put out, and dials another. To keep 50,000 places, strangers now need 10,000 handshakes a second.
