# A lagging relay finds no room for its devices

**Found by** a scenario of the simulator, which began to fail when other work changed how its readers are spread. **Fixed.**

**Symptom.** The one relay whose stream lagged still had its three devices after 7 s, although two other relays were sound.

**Cause.** A relay was sent devices only up to an eighth above its share, and the share leaves out the devices of a hot node.
In a small pool that eighth rounds to nothing. The other relays had three devices each, and so no room.

**Fix.** A node that sheds is not bound by the share, just as a starved one is not. It still chooses the relay with the least to do, and none that is hot.

**Test.** `relays::lagging::the_one_relay_whose_stream_lags…` in the simulator, and `a_hot_relay_sheds_to_relays_that_have_their_share_already` in `crates/feed`.
