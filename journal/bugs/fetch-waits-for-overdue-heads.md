# `fetch` waits for a whole catch-up

**Found by** the case `returning/thrifty_fetch_of_a_photo_waits_for_the_whole_catch_up`, which failed in about half of its runs. It was taken for a regression of yielding, and for a fault of the thrifty pace. It was neither.

**Cause.** In a quiet space, heads go first once a round has taken 20 s, or 10 s on a thin link, so that digests agree within a minute. They then went ahead of every request, also of those that the app waits for.
The case's fetch comes behind the first credit of 64 KiB, which is 5 s of its link, and then shares the link with the heads. So it ended after 2 to 10 s, or met that limit and waited for all of them.

**Fix.** Overdue heads leave a quarter of the link to what the app waits for. A request for a payload does not say whether it is such, so the node remembers the last 32 trees that the connection has looked up. That also works for a device of 0.10.0.

**Left.** The first credit is in the socket before the fetch is asked for, so the case still takes 2 to 10 s.

**Test.** `moving_goals::a_fetch_gets_a_photo_although_the_heads_are_overdue` begins its fetch after the limit, at both paces.
