# Tablets leave a box that makes them rest

**Found by** `shift-change.toml` at full size. Tablets left a working box after 15 to 25 s, well within its allowance of 45 s. They then filled the uplink, which starved the box too.

**Cause.** Two rules that were each tested alone. A tablet leaves after 12 s without a sign of work. A box has a return rest for longer the more rest ahead of it, and sent it nothing meanwhile but answers.
With six tablets on a radio a rest has a few seconds. With 97 returns open, rests of 26 s were traced. A slow box makes it worse, since every link then looks crowded.

**Fix.** A box meets a challenge with `Lacked` while it holds that tablet's stream back, for a rest or for a job. The tablet's rules are as they were, so a box that lies about it still has only its allowance.

| not chosen | why |
|---|---|
| Rests of at most 10 s | A long line of jobs on a slow box is as silent |
| No rule about signs of work | A box whose disk hangs would keep its tablets for 45 s in place of 12 |
| `Gated`, as an owner sends | It makes the tablet's link yield, and start again from two frames |

**Test.** `inside_a_box::a_return_that_the_box_holds_back_for_long_stays_there`: 24 tablets on one radio, and the uplink carries less than one copy of what they lack.
