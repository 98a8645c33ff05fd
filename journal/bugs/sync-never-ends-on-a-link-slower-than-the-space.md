# A comparison or a `sync` never ends on a link that is slower than the space

**Found by** a model testing returning tablets, in three forms. In each a wait tested the present, so its goal moved.

**A comparison** was answered only once one frame had taken the type to this very instant, and no step ever was. After a second of that, the node now keeps the type's index as it is at one cut, and takes the feed no further.
A cut for each ask would end too, but each would take longer than the last by the ratio of load to link. So one cut serves further asks for as long as it took to reach. The copy is made only after that second, since it is made while saving stands still.

That tablet compared only because it had left and joined again, and its own changes were merely named. A device that comes with no cursor now gets them in full. Its `sync` ends in 14.5 s.

**Over 4,096 pending objects** were never listed as owed, and only a `sync` that had all it was owed paused the feed. **A widening** fetched nothing while the type's content trailed, which it did for good.
A `sync` now watches both kinds of backlog from its barrier on, and holds the pause after three setbacks with no new low. A count that merely stands still is no setback, or a few long videos would stop live changes.
The first ends in 44 s. The second has to take all that trails, and needs minutes.

**Cost.** Live changes wait during such a comparison's answers, and during such a `sync`. A new device that writes before its first round can be sent those writes back in full.

**With no `sync`,** nothing paused the feed, and a widening still fetched nothing for as long as the type's content trailed. Now one sweep goes ahead of a feed that has not gained for 30 s. It ignores the trees that turn pending meanwhile, or those would take the whole link.
The device cannot tell which pending trees the feed is going to bring, so those in the sweep come twice, and the type's new content waits. That happens once in a session, and only if the type has not been whole since the session began or the type was selected.
To compare the number pending with the feed's backlog would need no wait. But that backlog is a guess for old changes, and edits of a few objects soon outgrow any widening.

**Tests.** `moving_goals::…` in the simulator, and the three cases of `sync` in `returning.py`.
