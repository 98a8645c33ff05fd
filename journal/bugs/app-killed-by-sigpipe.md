# The library kills its host with SIGPIPE

**Found by** a model testing on odd platforms.

**Symptom.** An app with the default SIGPIPE, as C and Swift have, died when a node was killed while the app was suspended in mid-send.

**Cause.** TLS records left by `writev`, which has no `MSG_NOSIGNAL`. Rust programs ignore the signal, so no test saw it.

**Fix.** The calling end joins the records and makes a plain write, for which the standard library passes the flag. A library must not change the signal's handling, and a wrapper around our own sockets would have left out an app's own `Dialer`.

**Cost.** One more copy of what a caller sends. A node's writes to devices are as before.

**Test.** `a_caller_makes_no_write_that_could_raise_sigpipe` in `crates/net/tests/links.rs`.
