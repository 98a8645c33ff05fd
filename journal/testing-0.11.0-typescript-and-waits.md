# Testing TypeScript, the browser and waits that can be cancelled

A model that had written none of it used the packed npm package and the wheel from outside the checkout, against three nodes on loopback. It also read the package's source, which suggested most of the finds.
One set of about 150 probes ran in Node.js and in Chromium, and the two outputs were compared. All builds were for development, and the machine was heavily loaded.

## Found and fixed

| find | where |
|---|---|
| [A cancelled write overwrites a later one](bugs/cancelled-write-overwrites-a-later-one.md) | Python and Node.js. Kotlin and Swift share the code |
| [A write has other bytes or fields than it was given](bugs/typescript-writes-other-than-what-it-was-given.md) | both hosts |
| [`sync`, `close` and pins overtake earlier calls](bugs/typescript-calls-overtake-earlier-ones.md) | mostly Node.js |
| [Waits for the feed hold up all async calls](bugs/waits-for-the-feed-hold-up-all-async-calls.md) | Python. Kotlin and Swift share the code |
| [A crash at exit](bugs/python-crashes-at-exit-after-an-async-call.md) | Python |
| [A folder stays locked](bugs/ended-worker-thread-keeps-its-folder-locked.md) | worker threads of Node.js |
| `asyncio.wait_for` on `watch` or `watch_events` ended it in silence, since each was a generator | Python |
| `sqrt` and SQLite's other mathematical functions existed only in the browser. Now no host has them | browser |
| `device.space(id)` gave a new object each time, which would restart a hook at each drawing. A parameter of `NaN` threw while drawing. Both were found by reading | React |
| A sign-off whose time is an odd object made the page throw. This too was found by reading | the example |
| The event stream had no schema | `docs/openapi.json` |

The expectation was that the browser, with its tabs and its storage, would be the weak host. It was the native one. One thread gives calls an order for nothing, and the pool of threads took that away.

## What held

- **Three tabs under random faults,** through a real nginx with HTTPS and the routes that `cluster routes` prints. In 100 s there were 21 reloads, 12 closed tabs, 8 kills of the browser, 7 trips away and back, 5 closed devices and 5 kills of nginx. Each tab made puts, creates with and without keys, and photos, and gave a tenth of them an abort within 20 ms. Of 4,951 confirmed writes none was lost or altered, and no JSON write was made twice. 27 were `unconfirmed`. The live queries of all tabs, and the digest, agreed with a native device.
- **Values:** the largest and smallest doubles, NUL, `__proto__` as a field, a type, a name and a column, 127 levels of nesting, 3 MB of JSON, 150 MB of bytes, and a batch of 20,000. Half a surrogate pair is refused. `-0` becomes 0, as in all JSON from JavaScript.
- **Private types and revocation:** a live query gains and loses rows with the grant, and each call of a revoked device or a stranger ends.
- **Live queries** follow a narrowed selection, a changed table and the `unsaved` column, and end when the space is left.
- 3,000 calls in Python, most of them cancelled at a random moment, and 30 openings in each host with an abort at a later and later moment.

## Seen and left

- An aborted query goes on in a browser, and holds up other calls for up to 10 s. The worker cannot hear of the abort without shared memory, which needs special headers. The manual says that a slow query holds up the others.
- A live query learns that its table was dropped only at the space's next event.
- `return()` on a `watch` waits for a `next()` that is open, as with any async generator. Its signal ends it.
- An integer beyond 2^53 in a result is rounded, as the manual says.
- Closing a Python event loop while calls are open prints "Event loop is closed" for each.

## Not tried

Kotlin, Swift, Safari and Firefox. The browser's speed and the module's size. A full quota, cleared storage and a native device behind nginx, beyond their own tests. A site's box over WebSockets, and the server name in TLS.
TypeScript still has no rosters, key from the app or feed of all spaces. A roster needs a thread, which a browser lacks.

## The two drivers

`crates/device/src/hosting/` now has the handle, the fair lock, whole reads, the clock, `set` and `make_durable`. `Host::inspect` and `update` are still one line in each driver, since a trait has one `impl`, and its other methods differ.
