# Another local user gets the API token

**Found by** a model testing access.

**Symptom.** The user `nobody` locked `api/address` after its host had ended, listened on the port written there, and was sent the token by the owner's next command.

**Cause.** A lock needs only read access, and the files had mode 0644. Beneath that, commands sent a lasting secret to a loopback port on the word of a file, and a host can die between the look and the connection.

**Options.** A Unix socket with peer credentials is the tightest, but exFAT has no sockets, their paths end at 108 bytes, and the HTTP client would need a transport of our own.
A private folder alone leaves the race, and anybody who opened the file before the upgrade. A one-off secret *in* the file would be readable through such an open file.

**Fix.** `api/` is open only to those who can read the token. Each host also announces a salt, and commands send the hash of salt and token, which only that host takes.

**Again.** Whoever won the race for a dead host's port still saw one request, which may be a write, and could answer it falsely. Each new connection now begins with a random challenge, which the host answers with a hash keyed by that pass.
It is a step of the HTTP client's connector, since a proof in a request of its own would not cover a connection that the client opens again. Passing the challenge on to the next host gains nothing, as that has another salt. It costs one round trip on loopback for each connection.

**Cost.** Commands of 0.7.0 and 0.8.0 cannot serve each other.

**Test.** `secrets::who_poses_as_the_host…` in `crates/cli/tests/device`.
