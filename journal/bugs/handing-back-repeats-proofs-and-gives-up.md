# A revoked tablet repeats its proofs, and gives up on work that it could hand back

**Found** on real processes, before the release that adds handing back.

| symptom | cause | fix | test |
|---|---|---|---|
| Handing back 100,000 small orders sent 769 MB. At 256 kbit/s, 1,792 of 3,000 were back after 100 s | A proof names 256 changes in the order of writing, and a round has 64 objects in the order of ids. So each round sent up to 64 proofs of 8 KiB again | Each proof goes once on a connection | `former_writers::a_revoked_tablet_shows_each_proof_once` |
| Two revoked tablets had edited one object in turn. Two of six changes came back, although both kept running | A change that lacked its parent was offered again only at the next opening, and never if any other had been refused | Those objects are offered again, at intervals that grow to an hour | `former_writers::two_revoked_tablets…` |
| The cluster was lost while a backup fetched a revoked tablet's photos. One of eight came back | The backup had the revocation, so the journal did not repeat it, and only a repeat makes proofs count | A restore that leaves changes out repeats such revocations too | the case `a_revoked_tablets_photos_stay_lost…` |

**Why a timer.** A denied device may be told nothing of the space, so no event can wake it. It uses the pause that all retries use.

**Why not repeat all revocations in every restore.** A whole source has all that came before a revocation that it has. And a repeat outranks a lost reinstatement that no journal knows of.

**Cost.** A tablet whose parents never come offers those objects about 60 times on the first day, and then once or twice an hour while it runs.
