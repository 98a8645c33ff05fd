# A revoked tablet uploads its whole membership, and each opening replays it

**Found by** measuring what a key for each shift would cost.

**Symptom.** After 550,000 edits of the members, a revoked tablet uploaded 265 MB, and each opening took 3.8 s of CPU.

**Cause.** A denied tablet offers the members that it holds, in case a restore has lost its grant. And the members were worked out anew from all edits at each opening.

**Fix.** It offers the heads first, and the rest only if a node lacks one. A local snapshot stands for all but the last edits. With 100,000 edits a revoked tablet sends 1 kB, and `instep ls` takes 0.2 s of CPU
in a debug build, where the release build of 0.10.0 takes 1.0 s.

**Cost.** One more stored record, which grows with the devices ever named. Past 15 MB none is kept.

**Test.** `recovery::members::a_long_membership…`. The figures are from `access::a_hundred_thousand_edits_of_the_members`.
