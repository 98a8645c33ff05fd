# A short membership comes one small answer to a round trip

**Found by** the simulator, seeds 62936, 7105517 and 7108037 of 0.9.0. **Fixed** on upgraded nodes, for tablets of any release.

**Symptom.** On a link with round trips of 5 s, digests did not agree within 60 s. The tablet had all heads, and kept objects whose cutoff it had yet to pull.

**Cause.** A history of under 128 changes has no index, so it is pulled by its heads, and each pull waits for the answer to the last. A node cut each answer at eight frames of the link, or at its size of a page.
The three seeds have pages of one byte, so each round trip brought one edit. With the usual settings a hundred edits also took over 60 s on 20 kbit/s.

**Fix.** An answer about the membership has up to 48 KiB, whatever the link and the size of a page. That is more than a short history of rules and cutoffs. It goes in fragments, and so goes on after a cut.

**Rejected.** Parts for histories without an index. The number of parts on their way doubles with each round trip, so a hundred edits would still take eight.

**Cost.** Other frames of that connection wait behind such an answer: about 5 s on 20 kbit/s, since edits compress to a third.

**Tests.** In `thin_links`: `digests_agree_within_the_minute_although_a_cutoff_lies_behind…` failed before. `a_membership_is_pulled_over_a_link_that_is_cut…` guards against the fix's own risk.
The [earlier test](thin-link-catches-up-late-in-one-seed.md) now fits in one answer, so `nor_do_the_parts_of_one…` has four times its edits, and catches its planted bug.

**What no fix changes.** A tablet needs every edit of the membership that it has missed, at about 100 bytes each. A link that cannot carry those in a minute takes longer.
