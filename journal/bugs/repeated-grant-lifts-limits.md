# A repeated grant lifts a device's limits

**Symptom.** The manual's example of a label repeated a grant. A tablet that could only create sign-offs then rewrote another's. Piping `space members` back did the same.

**Cause.** Each grant replaces the last, and a label could only be set by a grant.

**Fix.** A grant that would give more to a device that is limited by type fails without `--widen`. The library's `Client::grant` makes that check, so every caller has it.
It also goes by the grant that a revoked device had last, and by a limit that only the journal has after a restore. `space label` sets labels alone.

For a reader that becomes a writer, the flag is needed only if a `--from` list names it. Asking always would have broken every script that promotes a device by its id, where
the role is plainly meant. Never asking would have left the same slip open for readers. A line of `space members` counts too, or copying a space's members to another would lift all limits.

Testing found two more slips. A limited tablet that was made a reader for a while became a full writer again with no flag, so the check now goes by its last grant as a writer.
And a line of `space members` with a tab or comma after the id was taken for a label, so its limits were lost in another space.

**Cost.** Reinstating a device or promoting a reader without `--widen` reads the space's whole membership, since a node's excerpt has no past grants.

**Tests.** `fleet::no_grant_widens_a_devices_rights_by_a_slip`, and `grants/labelling_a_tablet_lifts_its_limits`.
