# `cluster revoke` leaves a stolen tablet in

**Found by** a model testing what operators are told, on real processes of 0.9.0.

**Symptom.** It revoked nothing over a link of 400 kbit/s, or if one tablet of a list had only a deleted space. Beside 180 spaces that could not save, a sound space still served the tablet after 30 s.

**Cause.** A node had 5 s for its whole list of spaces, even while bytes came. Deleted spaces were not searched for the ids. And the ids were looked up in every space before the first revocation.

**Fix.** A node gets 5 s without progress. Deleted spaces are asked for their last members. Spaces that cannot save come last, and are asked about ids only if one is still unknown, for 5 s.

**Cost.** If such spaces do not answer in that time, a mistyped id gets a warning and no refusal. The command still fails for those spaces.

**Test.** The cases `sound_nodes_are_called_down_over_a_slow_link…`, `tablet_of_a_deleted_space_stops…` and `stolen_tablet_is_served_while…`.
