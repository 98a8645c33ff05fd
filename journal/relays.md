# Serving a hot space from more than three nodes

**Problem.** 10,000 tablets on a space with 5,000 changes a second need 30 Gbit/s, which three owners cannot send. Other
nodes have to take devices, without voting and without an operator.

## Options

**A follower** holds a whole copy of the space, shipped like an owner's log, and serves it with the ordinary feed. It was
not built as a feature. What it would cost was measured on the code that it would have used, the refill of an empty node:
76,700 changes a second on an idle 32-core machine. For the headline space's 5M changes that is over a minute before it can take
one device, and 4.5 GB of disk that an append-only log never gives back. Its log positions are its own, so the owner's
cursors would mean nothing to it, and each device handed over would compare, at about 0.3 s of a core. In its favour, it
answers pulls and comparisons itself.

**A relay** (kept) holds only a copy of one owner's recent history, in memory. On 30 real machines, owners had shed their
devices to relays within 10 s ([real-machines.md](real-machines.md)). It serves with the owner's positions, so a device
moves there and back without comparing, which `crates/sim/tests/feed.rs` checks.

The starting design has a relay cache the owner's frames. Frames here are made for each cursor, so what is copied is the
history from which they are made, entry for entry. The relay then runs the same session code as an owner. Its
subscription is a session like a device's, carried over the nodes' own link.

## What a relay cannot do

- **Compare.** An answer has to describe the same instant as the feed before it, and the relay's feed to the device may
  have moved on by the time that the owner's answer comes. The device is sent to the owner.
- **Pass on content that is ahead of its own history.** The owner therefore takes the type's feed to its end before each
  answer to a relay.
- **Take writes.** Devices offer those to an owner, on a second connection.

## Wrong guesses

- The first owner to get hot took every free node. Each now takes at most a third of them, and starts with its own third.
- Load was measured on devices that were in step, and only those were handed over, since catching up passes by itself.
  Under real overload nobody is in step, so the space looked cool and no relay ever started. The simulator could not
  show that: work takes no time there.
- Offset 0 stood for "place unknown", and a space's first membership change can be at offset 0. No relay could start
  there, and the random seeds passed all the same, because giving up is safe. Only a test that asserts that devices *are*
  on relays found it.
