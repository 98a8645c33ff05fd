# Tablets are sent again and again to a relay that cannot serve them

**Found by** a model testing relays, and one testing links.

**Symptom.** Half of 20 tablets had no node for over 30 s while all three owners had room. In one case the relay was at `--max-devices`. In the other a firewall let the
tablets reach only the owners. Their status blamed the owners.

**Cause.** The relay reported few devices, so the owners handed on every tablet that came back from it. A subscription could not say that a redirect had failed.

**Options.**

| option | why not |
|---|---|
| A "full" flag in the relay's report | It does nothing for the firewall, where the relay is sound and has room |
| A flag "serve me yourself" after any failure at a relay | When a relay dies, its thousands of devices would all insist on the owners |
| The device names the relays that failed it | Chosen. It covers both causes, and any other relay can still take the device |

**Fix.** A device notes a relay that a redirect named and that failed before its stream began. Its subscriptions name up to three such, for five minutes. A node sends it to
none of those, and with three it keeps the device. The session remembers the list, so a tablet behind a firewall is not moved again while it stays connected.

**Cost.** One byte in a subscription. Each such tablet still makes up to three vain trips, of about a second each.

**Tests.** `relays::spreading::devices_that_reach_only_the_owners_stay_with_them`, which leaves 8 of 16 unserved without the fix, and two cases in `checks/bugs/cases/relays.py`.
