# The simulator calls objects silently missing that have expired

**Found by** seeds 13408, 23478, 28555, 38662, 41030 and 50300. These were errors of the check. In each, a saved cutoff covers the object, and [such an object is gone](../../docs/operating/retention.md).

The check asks for more than that, since a device must not drop an object on a node's word: the device has to know the cutoff. That caught a real fault in seed 7117, so it stays.

| seeds | what happened | the check now |
|---|---|---|
| 13408, 23478, 41030 | The device dropped the period on the signed cutoff. A flipped byte then took its membership, which showed at the next start | remembers the objects whose cutoffs the device knew when it went down, until it lists them again |
| 28555 | The device had checked the cutoff, and a full disk failed that commit. It dropped the period all the same, and was killed | does the same |
| 50300 | The device's folder was put back to a copy from before the cutoff. Its index was complete again before its membership | does the same |
| 38662 | A revoked device offered again its own saved object, which its index had never had. The nodes had dropped it and refused it, so it went to the refused list, in doubt | lets an object go with its last change, by the rule that it had for heads. The change must be listed as in doubt |

With both changes, 7117 still failed until its own fix.
