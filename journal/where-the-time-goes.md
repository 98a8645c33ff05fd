# Where the time goes

## The question

`shift-change.toml` has never been played at full size: 3 million objects, 5,000 changes a second, and 200 tablets behind one uplink. What limits it without a box, what limits it with one, and how far is each from
what the links could do? That needs 32 cores with no other work, so it is played on one borrowed machine.
