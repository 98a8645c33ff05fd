# Enrolment by signing in

**Problem.** Each of 40,000 ids had to be collected by hand, and the history named a tablet and not a person.

**People stay out of the members.** A key for each shift, at 5,000 shifts a day, made a join download 51 MB and each opening take 3.8 s after 36 days, and the members can never be erased. So rights belong to the tablet, and are
written only when they differ. The person is in an ordinary object, which can expire.

| question | chosen | instead of |
|---|---|---|
| Who checks tokens? | A service that is an ordinary admin of its spaces | The nodes, which would need the provider's keys, and clocks, to agree on what is valid |
| How does a stolen tablet stay out? | The service's edits replace only those of sign-ins. Of standing edits the least counts, so an operator's revocation outranks even a grant that races it | A list of barred keys in the service, which can be stale or lost |
| How is a token tied to a tablet? | The nonce is a salt and a hash of that with the tablet's id, and the tablet signs the token | A challenge from the service: one more round trip, and state on both sides. Or a signature inside the nonce, which anybody who sees the URL could use for another sign-in |
| Where are the times of sign-ins? | In the service's own file. Losing it delays lapses, and does nothing else | In the recorded objects, which writers can edit and retention deletes |
| Is the record private? | Only if the rules say so | By default. Every writer that selects all types would then pass over its site's box |

All waiting requests are decided at once: one question to each space, and one offer to each that changes. With 200 requests in flight, 40,000 tablets enrolled in 24 s and made 809 edits (a debug build, on a shared machine).

## Whose edit is it?

The service first knew its edits by their author. That failed on real processes. After a new key, the old one's lapses barred tablets and its grants never lapsed. After a restore, the journal repeated ordinary changes of user under the
cluster's key, so they counted as the operator's. Now such an edit lists a reserved tag among those that it replaces. No format changes, and a copy of the edit keeps the tag. The journal records the two kinds apart, and repeats each as its kind.
Leaving sign-ins out of the journal was simpler, but a restore would then let lapsed tablets in again. The price of the tag is that two services cannot share a space.

A grant by hand replaces the service's, which then had nothing to take back. So the service now revokes any tablet that has ever signed in, whoever has granted it, and each sweep reads the members for those that it has lost sight of.

A revocation in one space cannot say whether the tablet was stolen or moved. Letting it into every space with a grant by hand would readmit a stolen one that had once been narrowed there. So it only stays where it still is.

The service's file gained two things that nothing else knows: the spaces that the rules have had, and the hashes of a tablet's tokens from its last second, whose times cannot order them.

**Open.** Only a grant that names a private type marks a space against nodes of 0.10.0. A node cannot sign that mark when the first such object is written, and a mark on every space would end roll-backs.

## A long history of members

A revoked tablet offered all its edits of the members, in case a restore had lost its grant. It now offers the heads, and the rest only if a node lacks one of those. Each opening replayed all edits. It now
reads a local snapshot, which counts only if the held history goes on from it and this version made it. Signed checkpoints would also spare joins and nodes, but reach into validity and restores.
