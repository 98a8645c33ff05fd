# A write with an empty key is not safe to repeat

**Found by** a model testing the clients.

**Symptom.** `key=`, as an unset shell variable leaves it, was ignored over HTTP, so each repeat made another object. The library and the command refused it.

**Cause.** An empty optional parameter counts as absent.

**Fix.** The key goes to the library as it is given.

**Cost.** A client that sent an empty key for none has to leave it out.

**Test.** `http::an_empty_key_is_refused`.
