# Protocols that a later release can extend

**Problem.** Every release locked the one before out: 0.7.0 spoke version 3 and 0.8.0 version 4. Devices and nodes shared that number, so a change between nodes alone
stranded every tablet, and postcard is positional, so any new field was such a change. The ledger had the same fault: four formats in four releases, each with a copy of the old struct.

## How a message grows

| option | bytes on `Feed`, `Beat`, `Ship`, `Ack` | why not |
|---|---|---|
| a tagged format, such as protobuf or CBOR | at least one for each field, on beats of under 24 bytes | also a rewrite of the code that shares a batch between frames without copying |
| a length before every struct | one for each `Position`, `Cut` and `Cursor` | most of those will never grow, and cursors are stored too |
| an `extensions` field in each message | one | every place that builds a message changes, for nothing today |
| zeros after the end, as in Cap'n Proto | none | an `Ack` that is cut short would read as a sound one |
| **skip what follows the known fields; mark added fields** | **none** | chosen |

Only the last was built; the others were ruled out by counting. The frame's length already says where a message ends, so those four messages have the bytes that they had.
They take the same decoder, less its check for bytes left over, and the search for an unknown variant runs only after that has failed. Their speed was not measured.

What lies in a list needs a length of its own. That is one byte more for each verdict, 34 in place of 33, and for each part of a status. An unknown verdict counts as `Unavailable`, which can
neither lose a write nor call it saved. The sender's `Members` moved to the end of its message, which makes it extensible for nothing.

## Capabilities

Further TLS application protocols could carry the caller's, but the node can echo only one name. A message of the state machines would have shifted every seed of the simulator, and each test
that plays a peer would have had to send it. So the transport exchanges a `Hello`, and the drivers pass it on. Neither end waits for it, since a round trip can take 5 s. The price: the simulator sees none until there is a capability to play.

The protocol of devices kept the name `instep/N`. A caller of 0.8.0 believes a node's "too old" only if a second handshake, for `instep/5` to `instep/36`, shows the node's key. With a new name it would have
told its user that the address is no instep node. Real commands and nodes of 0.8.0 and of this release were run against each other, and each named the older side.

## The map

A map is signed, and stored in ledgers and on devices, so a reader must keep what it does not know, and old bytes must stay valid. A list of nodes is never empty, so an empty one announces the longer form with sections.
No stored map needed a migration. An even tag means that nodes must know the section, since one that placed spaces differently from its peers would be unsafe. A device that does so is only redirected.

## The ledger

It is a list of tagged sections, with the same rule for even and odd tags, at two or three bytes for each. One trap: `was_old` meant "not today's format", and its users meant "up to 0.7.0", which left no birthmark.
With the format raised and nothing else changed, every folder of 0.8.0 would have been taken for a copy, and an upgrade would have closed all spaces. A test with a real ledger of 0.8.0 holds that.

## Pinning the bytes

Samples that are written by hand miss the next variant, and have to be mended at each change. `instep-golden` makes them from the types, with a deserializer that invents values until every variant has occurred. It has no sample of a
compressed part of a payload, since invented bytes do not inflate, and it does not look into batches, which have their own codec.
