# A routine reinstatement lets a stolen tablet in

**Symptom.** After `cluster revoke`, a script that runs `space grant --reinstate` at each sign-in let the stolen tablet in again.

**Cause.** `cluster revoke` made an ordinary revocation in each space. Only one folder's journal knew that it was meant for the whole cluster.

**Fix.** It now makes a *ban*, which is part of each space's membership. No grant replaces a ban, whoever signs it. Only the cluster's key makes or lifts one, with `cluster reinstate`.
`space create` copies the bans from the journal and from another space, and `cluster repair` merges those of all spaces and of the journal.

| where to keep it | why, or why not |
|---|---|
| only in the journal | a space's admin has none, and a second folder has another |
| a signed list in each node's ledger | it needs its own quorum, and its own way through backups and refills |
| a new kind of extension | owners of 0.10.0 refuse it, so a theft during an upgrade would need a second way |
| a reserved range of the generations of the oldest kind of edit | chosen. 0.10.0 takes it for a revocation, and even its excerpts carry the generation, so no message changes |

The generation is the ban's time, and a lift is that plus one. So copies in any order end the same, and the journal needs one entry for all spaces.

At first the journal had a new kind of entry for a ban, at which every command of 0.10.0 stopped. The case of a rolling upgrade showed that. A ban is now stored as the revocation that 0.10.0 wrote, with a further field.

**What is left.** The command of 0.10.0 can still sign a reinstatement. It reports success, and only nodes of 0.10.0 honour it. A space that is made through the library, or
while `cluster revoke` is running, gets the ban at the next repair.

**Cost.** `space create` lists one owner's spaces and reads the members of one. The journal no longer gets a line for each space that the device was never in.

**Tests.** `no_edit_by_a_spaces_admin_undoes_a_ban_or_makes_one` in the model, `fleet::only_a_command_for_the_whole_cluster_undoes_its_revocation`, and `grants/a_routine_reinstatement_lets_a_stolen_tablet_in`.
