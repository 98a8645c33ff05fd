# Payloads that every node lacked never came back from devices

**Found by** two models, one testing backup and restore and one testing nodes.

**How it showed.** A backup had 20 photos' records and not yet their bytes. After the restore the tablet that held them was in step, and every other device had them pending for good.

**Cause.** Nodes asked only each other, and a device offers again only what the cluster's heads lack.

**Fix.** A node names the payloads that no holder has to each connected member, 16 at a time and once for each connection, and fetches them from those that have them. A reader will do, since the hash is in the change.

A device on a relay has no connection to an owner, so it was never asked. Its relay now tells it every 10 s to connect to the owner as well, until it has had the whole list and holds none of it.
Sending its session back would have undone the relaying of a space whose payload is lost for good, and a relay that asked by itself would have to keep the list.

**Tests.** `payloads::lost::any_member_brings_back_the_payloads_that_a_restored_cluster_lacks`, and `relays::serving::a_device_on_a_relay_brings_back…`. `restores/photos_stay_lost_though_their_tablet_holds_them` in `checks/bugs`.

**Cost.** While payloads are lost, each new connection of a member is sent about 120 bytes for each, in a fifth of its link's time at most. A device on a relay is sent 45 bytes every 10 s.
