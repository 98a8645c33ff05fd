# Slips in naming types pass silently

**Found** before any release had on-demand types or rights by type. **Fixed.**

**Symptom.** `PUT /v1/spaces/S` with a misspelt `on_demand` succeeded, and left the device with no on-demand types.
`space grant --types all` let a device write only a type named `all`, although that word selects every type in the HTTP API.

**Fix.** The selection refuses unknown fields, as the bodies for batch writes, tables, queries and the pace do. `space grant` refuses `all`, and says how to grant every type.
So a type that is really named `all` cannot be granted by itself.

**Test.** `apps::…` and `fleet::…` in the command line's tests.
