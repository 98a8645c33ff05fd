# A device's pace

**Problem.** An app had no way to spare a metered link, or to fall silent in the background, short of closing its device.

## Choices

| question | chosen | the other way |
|---|---|---|
| Where does a pause live? | In the replica, at the one place that dials | In the driver, like `offline`. The simulator would not see it, and the replica would go on waking to redial |
| How does a change take effect? | All connections end, and each space subscribes again | A message that changes the beat, and a way to stop each kind of transfer. A reconnection does both, by paths that every seed takes. It costs a handshake, and the part of an upload that the node has dropped |
| Where do large payloads wait? | In the queues that they had: a state of the offer, and the stash | In stored lists. But pending and unsaved already follow from the heads and the outbox |
| Does a pin download? | No, only `sync` and `fetch` | An app that pins a shift's photos would use up the link that it was told to spare |

A saved write to a skipped type used to ask for a barrier after 300 ms, and a barrier brings all skipped heads. A tablet that writes on demand would so have had a quick beat again. A thrifty one waits for its beat.

## Bytes

`bindings/python/benchmarks/pace.py` has a live and a thrifty tablet side by side for 120 s, on three node processes. They select a twelfth of the objects, and there are no large payloads. Bytes are both ways, with TLS. Each row is one run.

| changes a second; objects; skew | live | thrifty | saved | digests agreed after |
|---|---|---|---|---|
| 2,000; 300,000; Zipf with exponent 1 | 6.99 MB | 4.38 MB | 37% | 26 s |
| 2,000; 300,000; even | 10.42 MB | 8.51 MB | 18% | 23 s |
| 5; 10,000; Zipf | 55 kB | 35 kB | 36% | 28 s |

A beat that is thirty times slower saves little, since it spares only the heads of objects that change twice within it. In a busy space thrifty still takes 130 to 250 MB an hour, and only a pause stops that.
The large saving is in payloads, of which no byte travels. With 100 hot objects a scenario requires under a quarter of the bytes.

## What the simulator found

- Held payloads never make room in the stash. Changes that found none were pulled again and again, at 570 bytes a second for 40 photos. A type's backlog now waits while the stash is full, and a `fetch` pushes a held tree out.
- A paused device that had been revoked, and had a `sync` waiting, asked to be woken at a time that had passed, for ever.
- A dial or frame that was waiting for the driver still went out after a pause. The pause now takes it back.

## Left

Uploads that a `sync` has begun go on to their end if that `sync` is given up. Downloads stop.
