# Two dead owners of a space cannot be given up

**In** 0.10.0.

**Symptom.** Two owners of a space are lost, and the third has all of it. `remove-node` advises `--accept-loss`. With that flag, it and `replace-node` print "copying" for good, and give no reason.
A change whose two new owners died at the fence waited in the same way, and so did the removal that was proposed behind it. The only way out was to start empty nodes with the dead ones' keys.

**Cause.** Each stage of a change asks for two of three owners. One that is given up stood in for one of them, but never a second: the two may have saved a revocation, and nothing would have closed the space.

| option | why not, or why |
|---|---|
| Refuse at once, and name the way out | That way needs the dead machines' keys and addresses, and the flag has already said what the operator wants |
| Go on without the flag | Two dead owners cannot be told from two that are cut off and saving. [The model](change-of-map-never-ends.md) loses a saved change |
| Let every node decide that the two are gone | A new owner that is cut off from both would close spaces whose three owners are well |
| **The third owner writes them off** | Chosen. Nothing can go on without it anyway |

**Fix.** Once the third owner has missed both for 30 s during a change, it closes their spaces as for two lost disks. That closure is the decision: it is durable, goes ahead of every `Pong`, and has a name that any node can work out. So it takes no new message or stored fact.
Each count of owners is now `has_enough`, for which the third is enough beside two that are written off. The wait keeps a restart from closing anything. A third owner that has restarted needs no acknowledgement from the two.

A node that gains a space and cannot write no longer says that it is fit for the fence. So two such leave the change where it can be withdrawn.

**Left.** Two new owners that have room for records but not for the last payloads, or that fill up within the fence, still hold the change up until one has room. The model of changes has no write-off, since that gives up the property which it checks.

**Test.** The case `reshaping/removal_of_two_dead_owners_never_ends`, and `local_changes::two_dead_owners_of_a_space…`, `a_change_whose_two_new_owners…` and `a_change_can_still_be_withdrawn…` in `crates/node`.
