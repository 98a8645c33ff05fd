# Enrolment by signing in

**Problem.** Each of 40,000 ids had to be collected by hand, and the history named a tablet and not a person.

**People stay out of the members.** A key for each shift, at 5,000 shifts a day, made a join download 51 MB and each opening take 3.8 s after 36 days, and the members can never be erased. So rights belong to the tablet, and are
written only when they differ. The person is in an ordinary object, which can expire.

| question | chosen | instead of |
|---|---|---|
| Who checks tokens? | A service that is an ordinary admin of its spaces | The nodes, which would need the provider's keys, and clocks, to agree on what is valid |
| How does a stolen tablet stay out? | The service's edits replace only its own. Of standing edits the least counts, so an operator's revocation outranks even a grant that races it | A list of barred keys in the service, which can be stale or lost |
| How is a token tied to a tablet? | The nonce is a salt and a hash of that with the tablet's id, and the tablet signs the token | A challenge from the service: one more round trip, and state on both sides. Or a signature inside the nonce, which anybody who sees the URL could use for another sign-in |
| Where are the times of sign-ins? | In the service's own file. Losing it delays lapses, and does nothing else | In the recorded objects, which writers can edit and retention deletes |
| Is the record private? | Only if the rules say so | By default. Every writer that selects all types would then pass over its site's box |

All waiting requests are decided at once: one question to each space, and one offer to each that changes. With 200 requests in flight, 40,000 tablets enrolled in 24 s and made 809 edits (a debug build, on a shared machine).

## A long history of members

A revoked tablet offered all its edits of the members, in case a restore had lost its grant. It now offers the heads, and the rest only if a node lacks one of those. Each opening replayed all edits. It now
reads a local snapshot, which counts only if the held history goes on from it and this version made it. Signed checkpoints would also spare joins and nodes, but reach into validity and restores.
