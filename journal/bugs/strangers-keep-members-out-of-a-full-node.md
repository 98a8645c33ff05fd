# Devices that are no members keep members out of a full node

**Found by** a model testing damage and access.

**Symptom.** With nodes at `--max-devices`, a new member waited five minutes while revoked devices held the connections. Devices that had never been granted did the same.

**Cause.** A node ended only the subscription. The device kept the link, to try again on it.

**Fix.** The feed tells the node which connections it has refused as no member's, with no space served on them since. When the node is full, the oldest of those is closed for the newcomer.
Closing each at once would be simpler, but a refused device still needs the link: for the verdicts on its unsaved writes, and to offer its membership after a restore.
Having the device hang up would rest on the good will of one that has been revoked.

**Test.** `saving::a_full_node_lets_a_device_in_for_one_that_is_no_member_and_not_for_a_member`, and two cases in `checks/bugs/cases/syncing.py`.
