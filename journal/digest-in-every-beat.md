# A digest in every beat

**The problem.** A tablet said that it was in step with a wrong digest, from four different causes. The manual said that the node's digest comes with each beat, and it did not.
Only a type that got a frame had its digest checked, and "in step" was a set of remembered flags. So whatever kept a frame from being sent or applied, or changed the index afterwards, went unnoticed.

## Options

| option | why not |
|---|---|
| The space's digest at the cut, checked on level beats only | In a busy space none of 5,000 beats was level, since selected types go on at each flush |
| The space's usual digest, for what each device has been sent | It hashes all types in order, so each beat of each device would cost as much as the space has types and periods |
| A running sum of the states that a session has sent | It is cheap, but follows the same bookkeeping as the frames. A type that the session forgets would be missing from both |
| A capability | A beat either has the field or has not, and 0.10.0 ignores it. The bits that were set aside stay free |

**Chosen:** a sum of 64-bit hashes, one for each type. The node keeps it for its newest cut, and an index of the types by their last change. A beat's digest is that sum, taken back to the goal, and
forward again for the types that the stream has sent beyond it. Both steps touch only the types that have changed since the goal. A type that has not owes nothing to the session's tracks.
The device's store keeps its own sum, and hashes again only the types that a commit has touched.

## What a difference may mean

- **A type that is being compared** differs by design. Waiting for the next beat after the comparison would cost a `sync` a round trip, and a thrifty tablet up to a beat. So such a type counts as the node has stated it. Its full digest has to match anyway.
- **The two ends can know different cutoffs:** the device has yet to pull one, or holds one that a restore has lost. And damage can be under repair. The device knows each of these, so it is not in step and counts nothing.
- **Anything else** is counted, and the simulator fails on it unless the story has altered a message. Even damage to a tablet's disk is no excuse.

## What it does not show

- A stale cut has its own right digest. The beat's age covers that.
- The node's sum comes from its store's digests, read when it hears of a change. If the feed never heard of a change, only the type's next one would show it.
- The sum resists no forger: with two signed states to choose from in each of 64 types, any sum can be made. A relay that is not trusted has to pass on signed digests of types, or of the space.
  The sum depends on nothing but names and digests, so such a relay can still work it out with the same code.

## False alarms

The simulator's scenarios, and over 1,000 seeds beside 300 that mix all features, met none.

## Cost

11 bytes in a beat, which stays within the 24 that keep a link hushed. Joint beats have no more bytes than before.

`instep-fleet` played 5,000 changes a second in 12 types for 20 s, with 4 real and 100 light devices, in a build without full optimisation and on a busy machine.
The functions that keep and check the sums had 6 of its 92,801 samples. That leaves out what is inlined, and their hashes: one short one for each changed type at each cut, and a few in each beat.
With returns, a killed node and crashes added, no device counted a mismatch. Nor did any in `beat_digests` of `checks/bugs`, with 3,400 changes a second, 22 grants and expiries, on new nodes and on those of 0.10.0.
