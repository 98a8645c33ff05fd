# `fetch` waits for other objects, or never ends

**Found by** a model testing returning tablets, in five forms. Each timed out after 30 to 40 s.

| when | cause | fix | now |
|---|---|---|---|
| The object gets a large payload in each round trip | It waited to be present, which is a test of the present | It notes the heads when its barrier passes, and waits for those | 2 s |
| A `sync` has paused the feed | No barrier and no look-up ran in a pause | Look-ups do | 1.6 s |
| A burst has just begun | The look-up was thrown away while the last beat was recent | It is kept until its barrier passes, and sent once that is late | 11.5 s at 50 kbit/s |
| A thrifty tablet is behind | Only an object that the index had as pending could download | So can any that a call waits for | 1.8 s |
| 4,096 other photos are on their way | Room was made for a wanted object only at a thrifty pace | It is at any | 6.3 s at 300 kbit/s |

**What a pause cannot give.** "`fetch` never waits", "`sync` ends" and "no batch is partial" cannot all hold on a link that is slower than the space. The plan was to let a `sync` ignore what is fetched late.
That would trade a wait for a wrong answer, so it was not built. An answer that goes beyond the index counts as kept back by the pause, which is then given up like any that is in the way. Only a pause that has to be held makes that `fetch` wait.

**Elsewhere.** Each `pin` and `unpin` began a waiting `sync`'s last step again, so an app that kept fetching could starve it. They no longer do: a `sync` ends with nothing pending in any case.

**Cost.** A `fetch` can give an object as pending. It does so only after 2 s, so that one which would have been present a moment later still is.

**Tests.** `moving_goals::…` in the simulator, and the five cases in `returning.py`.
