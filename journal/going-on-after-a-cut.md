# Going on after a cut

**Problem.** A link of 20 kbit/s that is cut every 10 s carries about 12 KB between two cuts. Anything longer that begins again with each connection never gets through.

## A long frame

| option | why not |
|---|---|
| lower the limit on inline payloads | it is part of a change's id |
| send a long change without its payload, and fetch that like a large one | it needs a new form of batch, payloads served from the log and from relays, and does nothing for many heads or parents |
| the node keeps the unfinished frame for the device | a node keeps no queue for a device, and an old frame must not be applied after a newer stream has begun |
| **the device names what it has by its hash, and the node leaves that out of a frame that begins so** | chosen |

The frame that is applied is the new one, byte for byte, so nothing above the fragments knows of this. If the node encodes it otherwise, as with a new codebook, it is just sent whole.
Only the bulk counts, since the channel before it and the cursor after it differ each time. A long change ends its piece of a run, so its frame stays the same while the space goes on changing.

## Many spaces

| option | why not |
|---|---|
| rotate the order of subscribing | the node serves all that have subscribed in turn, so none finishes its round |
| limit the subscriptions by the link's measured rate | short frames measure little, and the rate may be that of the link before |
| **limit them once cuts have met them, to half of what the last connection got through** | chosen |
