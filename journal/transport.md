# Transport and operator's files

These choices were reasoned, not measured, except where a figure is given.

## Raw keys in place of certificates

A tablet whose clock says 1970 must still connect, and the key that signs a device's changes should be the one that
opens its link. There were two ways: self-signed X.509 certificates with a verifier that ignores their dates, or raw
public keys (RFC 7250), which rustls supports at both ends. Raw keys need no certificate generator or parser, since an
Ed25519 key's encoding is a fixed 12-byte prefix. rustls still asks for the time, so it is given a constant one. The
cost is that ordinary TLS-terminating proxies cannot stand in front of a node.

The provider is ring, with X25519 alone. rustls marks ring as deprecated because it has no post-quantum key exchange.
It is kept because it is the simpler one to cross-compile for tablets; the other provider was not tried. Traffic
recorded today is therefore not safe from a future quantum computer. Sessions are not resumed: 9,000 full handshakes on
three nodes end in under a second (see [node-driver.md](node-driver.md)), so tickets would buy little.

## Backpressure

The feed makes each frame at the moment that the link can take it, which is only worth doing if the kernel does not then
sit on megabytes. A small send buffer would cap the rate on long round trips. `TCP_NOTSENT_LOWAT` limits only what is
not yet sent, so it is set to 32 KiB: 13 ms of a 20 Mbit/s link. A frame counts as flushed when the socket has taken it.

Signs of life during a long frame come from the bytes given to TLS, checked whenever the read is woken. That needs no timer.

## What a link costs

A link kept a read-ahead buffer of up to 128 KiB for life, which among a thousand links had left the cache by its next use. A
thread's links now share one (4353301). A client's session keeps its two timers, in place of setting both for each message under
the runtime's one lock (4b3813b). They were timed only together with changes to [the runner](workload-runner.md#the-runners-own-share-of-the-machine).
Nodes showed no gain: 62 to 66 core-seconds in `steady.toml` at 5fcfa8f and 63 to 70 at 1567605, on 8 cores of a busy machine.

At a91d9bc in that workload, the three nodes' threads for devices took 0.8 cores for 410 MB/s in 21,500 writes a second. That includes
checking the signatures of offers. Of their time, 42% was the kernel, 6% encryption and 5% copying; in a returning crowd the shares were the same.

| option | why it was not built |
|---|---|
| holding frames back to gather them | 1,100 devices need 18,300 writes a second for their flushes alone, so frames already share writes |
| encrypting in place, through rustls's unbuffered API | it could save at most the 5% of copying |
| another cipher or provider | it could save at most the 6% of encryption |

## Cluster files are checked against their signature

A cluster file with an edited address, or cut off after a whole `[[node]]` table, still parses. It would then place
spaces on other owners than the rest of the cluster does. Every reader checks the admin's signature, so that becomes an
error which names the cause. The signature covers the values and not the text, so comments, line endings, quotes and a
byte order mark do not matter.

## Resizing keeps no state of its own

`add-node`, `remove-node` and `replace-node` could have kept a file of pending steps. Instead they ask the cluster for
its newest map, and propose a successor only if that map does not already do what was asked. So a command that is
interrupted or repeated has nothing to get out of step with. The cost: one that dies between writing the new node's key
and proposing leaves an unused key file, and that number is skipped.

## Children end with their parent

`cluster up` and `demo` must leave no node behind, even when they are killed with SIGKILL. A parent-death signal is
Linux's alone and needs unsafe code, and a process group does not help once its leader is dead. So each child holds a
pipe from its parent, and stops when that closes.
