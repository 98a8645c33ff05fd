# After a restart of the cluster, the owners start a whole crowd by themselves

**Found by** a review of tests that had been loosened. The story of this case had been replaced by an easier one when it began to fail.

**Symptom.** Put back as it was, the story had 102 of 108 tablets served by three owners within a second, where at most 54 may be. At full size that leaves the owners no time to fill relays.

**Cause.** An owner holds a crowd in line only while it has more than its share, and it left a relay out of the shares once that had been silent for 0.6 s. After a restart of all nodes,
the relays are often still starting.

**Wrong guess.** That the invitations ran out, after 3 s. Keeping them longer changed nothing. The count of served tablets rose in steps of 0.2 s, with the owners' reports, which pointed to the shares.

**Fix.** For its first 10 s, an owner counts on the relays that it has invited and never heard from. One that declines is dropped at once, as before.

**Cost.** If an owner restarts while a relay of its choice is dead, the part of a crowd that is beyond the owner's share starts slowly for up to 10 s.

**Test.** `relays::crowds::after_a_restart_of_the_cluster_owners_start_few_of_a_crowd_and_new_relays_take_the_rest`, unchanged from before it was dropped.
