# The HTTP servers keep idle connections for ever

**Cause.** hyper's limit on the wait for a request's head works only with a timer, and `axum::serve` gives it none. So each client that vanished, or never sent a request, kept an open file of a node or a device.

**Fix.** Both servers use one accept loop, `instep_net::serve_http`, with a limit of 2 minutes. hyper's default of 30 s is shorter than the time for which common clients keep an idle connection, and their next request could cross the closing.
Event streams and waits are answers in progress, and have no limit.

**Test.** `http_server` in `instep-net`, on a paused clock.
