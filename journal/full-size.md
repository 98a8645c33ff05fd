# Larkspur and a returning shift, at full size

## What only many machines can answer

One machine of 32 cores plays a tenth of Larkspur. The whole of it sends 20 to 40 Gbit/s and takes about 150 cores for its devices alone.

1. With 0.7.0 a crowd's p99 was 7 to 19 s, because small spaces filled the relays' machines. Ticks have halved that cost on one machine.
   Does that leave 30 uneven machines of 4 cores the room for a crowd, beside 9,000 tablets in step and through an owner's death, a change of map and a wipe? If not, what fills them now?
2. Can 20 nodes bring 10,000 tablets back from a million missed changes at their links' speed, while a zone is down? Relays then fetch stored runs from two owners, which a tenth of the crowd on six nodes does not strain.

The smallest cluster for the first is that of 0.7.0: 31 machines for nodes and 78 for devices, of which some were full in each crowd.

Each first run found a fault, and each fix left one question that needs the same machines again.

3. Relays no longer change owner every 30 s. Do two owners then keep up with 18 relays to the end of the shift?
4. Devices are now handed to the idlest relay. Does that shorten a crowd's tail where a fifth of the relays are weak? The one earlier try of this kind had gained nothing.

The second run of Larkspur gets 120 machines for devices. With 78, a fifth of the returns were on machines that were over 80% busy, and those set the tail.
