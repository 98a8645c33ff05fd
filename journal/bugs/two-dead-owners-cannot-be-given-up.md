# Two dead owners of a space cannot be given up

**Open.** A fix was built in 72f64cbe and taken out again, since it let owners diverge.

**Symptom.** Two owners of a space are lost, and the third has all of it. `remove-node` advises `--accept-loss`. With that flag, it and `replace-node` print "copying" for good, and give no reason.
A change whose two new owners died at the fence waited in the same way, and so did the removal that was proposed behind it. The only way out was to start empty nodes with the dead ones' keys.

**Cause.** Each stage of a change asks for two of three owners. One that is given up stood in for one of them, but never a second: the two may have saved a revocation, and nothing would have closed the space.

| option | why not, or why |
|---|---|
| Refuse at once, and name the way out | That way needs the dead machines' keys and addresses, and the flag has already said what the operator wants |
| Go on without the flag | Two dead owners cannot be told from two that are cut off and saving. [The model](change-of-map-never-ends.md) loses a saved change |
| Let every node decide that the two are gone | A new owner that is cut off from both would close spaces whose three owners are well |
| **The third owner writes them off** | Built. Nothing can go on without it anyway |

**What was built.** Once the third owner has missed both for 30 s during a change, it closes their spaces as for two lost disks. That closure is the decision: it is durable, goes ahead of every `Pong`, and has a name that any node can work out. So it takes no new message or stored fact.
Each count of owners is now `has_enough`, for which the third is enough beside two that are written off. The wait keeps a restart from closing anything. A third owner that has restarted needs no acknowledgement from the two.

A node that gains a space and cannot write no longer says that it is fit for the fence. So two such leave the change where it can be withdrawn. That part only delays the fence, and has been put back.

**Why it was taken out.** It was neither modelled nor played by seeds, and somebody who had not written it broke it on real processes within a quarter of an hour. The two owners were only cut off, and went on saving.

| what was done | what happened |
|---|---|
| `replace-node --accept-loss`, while the replacements could reach the two | The owners held 7, 35 and 35 objects with no copy counted as lacking, in three of three runs, until the audit mended that. Once a `sync` succeeded with 7. Probably the new owners copy from those that are written off, and never ship that to the third |
| the same, without killing the two | The change still waited after 70 s, in four of five runs |
| `cluster open` beside the two | Both groups confirmed writes, and the command did not warn of it |
| `cluster abort` after the write-off | `cluster open` refused, and advised a rebuild |
| the third owner was wiped too | `cluster open` succeeded, and the status was healthy without the space |

A wait with a way out is better than a wrong answer. The next attempt needs the write-off in the model of changes first, with owners that are cut off and not dead.

**Test.** The case `reshaping/removal_of_two_dead_owners_never_ends`, which is expected to fail.
