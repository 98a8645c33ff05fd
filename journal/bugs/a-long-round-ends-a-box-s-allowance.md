# The end of a long round ends a box's allowance

**Found by** a trace of each departure in `shift-change.toml`, once [rests](tablets-leave-a-box-that-makes-them-rest.md) no longer caused any. 16 tablets left with no allowance, while frames were arriving. Each then fetched its second round through the uplink.

**Cause.** Being in step gave the box a new 45 s, counted from the challenge that showed it. After a round of 46 s that time had passed, and it replaced what the round's proven bytes had earned.
A light tablet gives that sign after any round. A real one gives it only within two of its beats and a little more, so by reading it takes a thrifty one.

**Fix.** The sign never shortens the allowance.

**Wrong guess.** That rests of up to 35 s left too little time for one step, so that the box would have to keep a copy of each tablet's allowance. A fluid model with those rules lost no tablet, even from an allowance of 31 s.
The slowest returns then showed that each had left just as it finished.

**Test.** `site_choice::tests::the_end_of_a_long_round_takes_nothing_from_what_that_has_earned`.
