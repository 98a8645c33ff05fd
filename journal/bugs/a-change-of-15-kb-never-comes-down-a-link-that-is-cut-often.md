# A change of 15 KB never comes down a link that is cut often

**Found by** a model testing devices on thin links.

**Symptom.** At 20 kbit/s and 1.5 s, with a cut every 10 s, neither the change nor a small one after it had come after 15 cuts. One of 17 KB came, since it is a large payload.

**Cause.** A change is the least that a frame can hold. A long frame went in fragments, but those were dropped with their connection.

**Fix.** The device keeps them, and names them by their hash on the next connection. The node leaves out a beginning that fits. That holds for every long frame, such as a pull's answer, a page or a comparison.
A frame now goes in fragments from twice the device's frame size on, not four times, since a cut loses all of one that does not. [going-on-after-a-cut.md](../going-on-after-a-cut.md) has the options.

**Test.** `cuts::changes_that_are_longer_than_a_connection_lasts_come_down` in `crates/replica`, and the tests of `crates/wire/src/fragments.rs`.

**Cost.** A new message, and 22 bytes on each connection for each beginning that is kept, of 64 at most.
