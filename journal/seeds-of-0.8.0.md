# The last sweep of 0.8.0

At a8c9e80, all 20,000 seeds with `--logs` passed, and 6 of the first 100,000 others failed. None of those failed by a lost change or a wrong answer.

| seeds | cause | since |
|---|---|---|
| 3779 | the simulator put a lone log into a wiped folder, which the node rightly refused | it asserts that refusal |
| 93048 | [a device spun](bugs/device-spins-and-offers-nothing-after-a-recall.md) | fixed |
| 25848, 45798 | [a device is handed back and forth](bugs/device-on-a-long-link-is-handed-back-and-forth.md) | open |
| 38974 | [it is sent to a relay that has left](bugs/thin-link-is-sent-to-a-relay-that-has-left.md) | open |
| 56431 | [it offers its backlog at each dial](bugs/backlog-is-offered-to-a-hung-node-at-each-dial.md) | open |

The whole sweep was not repeated after that fix. One of 100,000 at 123bbcb also had six failures, which were all mended. A change to the protocol gives each seed a new course, so expect further ones at about that rate.
