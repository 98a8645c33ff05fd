# Light devices that cost what real ones do

## The problem

A crowd of 1,000 tablets is played by some dozens of real devices and light ones for the rest. A light device had no index, so it never
compared, and it had no ids, so it never pulled. Past the nodes' history it was "in step" after 33 kB where a real one took 17.7 MB.
No run had ever shown what a crowd costs after more than five minutes away.

One small case, played by both runners against the nodes of 0.8.0: 30,000 objects, a hundredth of the history, 150,000 changes missed,
4 real and 60 light devices, on a busy machine.

| runner | a real device receives | a light one | median time to step: real; light |
|---|---|---|---|
| of 0.8.0 | 4.55 MB | 0.64 MB | 3.4; 0.7 s |
| now | 4.66 MB | 4.69 MB | 5.2; 9.8 s |

## Options

Only the last was built. The others were turned down on paper.

| option | why not |
|---|---|
| A real replica on a store in memory | 3 million entries for each of 1,000 devices, and 1.6 core-seconds for each minute that one catches up |
| Replay the requests of a real twin | It knows no mechanism at all, which is attractive. But it needs a tap inside the device library, a twin in each space and part, and it makes the crowd wait for the twin. All would send the same bytes, which a later cache on the nodes would reward |
| Invent asks of the right size | A node answers `Missing` with every entry whose hash was not named, so wrong hashes give answers many times too long. Pulls need real held heads too |
| **One chronicle of heads for each space, and two times for each type of a device** | chosen |

The runner sees every save, so it can keep each tree's heads through time. A light device's index is then a function of the time up to which
the feed has served it. It runs the product's own `Comparison` on that, and pulls with the heads that it would hold.

The feed moves those times on, whatever it is made from. So a feed that serves any cursor needs no change here: the device just stops
comparing. What is tied to today's protocol is in `light/holdings.rs` and `light/pending.rs`: how a gap shows (a digest that moves with an
empty batch), and the choice between pages and pulls. A new way to join has to be taught there.

## The check found four mistakes

Each run sets the bytes of a crowd's light devices beside those of its real ones, and does not count if they differ. It caught these in
the first hour, none of which a timing would have shown.

| symptom | cause |
|---|---|
| a join took 1.16 MB, and 1.98 on a real device, in one run of two | a gap was recognised by an empty batch alone. If a type changed between the barrier and the goal, its first frame was not empty, and the index was never listed |
| the same bytes came down, but 0.18 MB went up against 0.34 | a real device asks `Locate` for every held tree that a comparison moves. I had not known that. The nodes answer it from their store, so the check now covers what is sent as well |
| 0.13 MB too much after short absences | a client's session lingers for 2 s when dropped, and so took the old connection's queue. A real device aborts. My first guess, wrong samples, cost a round of tracing |
| a widening sent 0.02 MB against 0.14 | a light device dates a cached page from when it first sees those bytes, and the page had been made for a real device. This remains. In a crowd the light ones see nearly every page first |

It also fails a crowd of one real device at the edge of the history, where the outcome depends on the node. That is the price of a check
that can fail, and the manual asks for a dozen real devices.

## How close they are

Mean MB for each device, with the nodes of 0.8.0. [The baseline](coming-back-in-0.8.0.md) has the runs.

| crowd | real: down; up | light: down; up |
|---|---|---|
| one minute, full size | 11.93; 0.08 | 11.94; 0.00 (only the real ones write) |
| `absences.toml`, 25 minutes | 2.93; 0.17 | 2.87; 0.15 |
| `absences.toml`, three hours | 20.78; 1.27 | 20.78; 1.46 |
| `night-hundredth.toml` | 51.76; 1.30 | 51.27; 1.17 |
| `tunnel.toml` at half size, the longer absence | 64.62; 1.89 | 64.36; 1.29 (only the real ones write) |
| `new-tablets.toml` at a third | 85.24; 0.27 | 84.15; 0.15 |
| `quiet-night.toml` at a tenth | 32.98; 7.70 | 32.03; **13.92**, which [fails the check](coming-back-in-0.8.0.md#long-absences-and-new-tablets) and is open |

Bytes are what is checked. The nodes' CPU for a light device was not measured apart from that for a real one.

## What it costs

`headline-json.toml` with a tenth of the objects and one cycle, alternately with both runners, on seeds 11 and 12:

| runner | the crowd's p99 | nodes | runner |
|---|---|---|---|
| of 0.8.0 | 4.63, 4.61 s | 189, 184 core-s | 425, 412 core-s |
| now | 4.56, 4.83 s | 183, 192 core-s | 391, 416 core-s |

So figures for short absences compare across the change. In `night-hundredth.toml` the whole runner, with 64 real and 1,240 light devices,
took 2,309 core-seconds in 11 minutes.

## Other choices

- **Several spaces.** A device has one entry in the plan for each space, so the checker is unchanged. Its entries share a key, a link and a
  connection to each node, since heartbeats and handshakes are what several spaces save.
- **Light writers** sign real changes on the chronicle's heads and go on record like any other, so every promise is checked for them too.
- **A slow node** is stopped and let go every 10 ms on one core. Control groups would be smoother, but need root.
- **An incomplete run** checks no promise: each change of a lost part would look as if nobody had written it.
- **The time until a type is current** comes from the reads of watched trees, and needs no claim from the product.
