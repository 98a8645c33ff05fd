# A proxy's password is cut short at an `@`

**Found by** a review.

**Symptom.** With `http://crew4:t@mper@HOST:PORT` the password `t` was sent, which can lock the account.

**Cause.** The matcher splits the login at the first `@`, and the host at the last.

**Fix.** All up to the last `@` is escaped before the URL is parsed. A `%` is left, so an escaped password reads as before.

**Test.** `a_password_is_sent_whole_whatever_is_in_it` in `crates/net/src/dial/proxy.rs`.
