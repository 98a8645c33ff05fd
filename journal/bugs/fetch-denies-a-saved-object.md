# `fetch` and `pin` deny a saved object, or give an old version as present

**Found by** using 0.8.0 as a crew's app would: open a new work order, and fetch the photo that it names. **Fixed.**

**Symptom.** Online and on default settings, 19 fetches in 20 said "no such object". During a catch-up, or with a long beat, `fetch` gave an old version as present.

**Cause.** Both calls went by the device's index alone. A selected order arrives within 60 ms, and the heads of its skipped photo on the next beat, up to a second later.
`index_complete` says that the index was whole once, not that it is recent.

**Fix.** They pass a read barrier, the one that `sync` uses, for the object's type alone. An unknown object waits for all types, or until it turns up.

| option | what stands against it |
|---|---|
| Call `sync` inside `fetch` | It waits for the device's own uploads and for all pending content, and pauses the feed |
| Ask only when the object is unknown | An old version still passes for present. It is enough for the library's `pin`, which returns nothing |
| Fail offline | Apps call `fetch` before they show a photo, and in 0.8.0 that works offline once it is pinned. So it still does, and the answer is marked `unchecked` |
| Answer `unchecked` at every time-out | An app that does not know the mark would show an old version while online, which is this bug. So that is a time-out if a node has been heard since the call |
| Keep a waiter for each call in the replica, as for `sync` | HTTP waits in slices of a second, and a client can leave. A barrier that is only a number needs no cancelling, and survives the slices. Asking anew in each slice would never end on a link with a longer round trip |

A barrier that is still open does not mark the next subscription as awaited. Otherwise one offline `fetch` would make a thin link's return put content before heads.

The first version gave up after three attempts in vain, and those count redirects and trips to relays. With all owners in reach and the relays behind a firewall,
11 fetches of 32 after a restart answered as if offline. Now each owner must itself have failed (`relays::spreading::a_fetch_does_not_give_up…`).

**Cost.** A round trip for each `fetch`. The pull of a known object runs beside it. In a catch-up the object is [fetched ahead](../fetching-ahead.md) of its type.

**Tests.** `content::fetch_and_pin_find_what_is_saved…` in `crates/device`, `http::fetch_and_pin_ask_the_cluster…` in `crates/cli`, and `fetching::…` in the simulator.
Every seed checks each fetch, and catches the planted bug "a fetch goes by a barrier from before the call".
