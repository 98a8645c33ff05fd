# Three defaults were unsafe

**Found by** a model operating a cluster.

| what | harm | now |
|---|---|---|
| a grant from an old enrolment list | a revoked tablet was in again | the grant changes nothing, unless it has `--reinstate` |
| `add-node` without a zone | the node was a zone by itself, so spaces got two copies in its real one | refused, as in `init`, and so is a zone that differs from another only in case. `@` alone asks for it |
| `device run --http 0.0.0.0:…` | the token crossed the network in plain, after a warning in the log | refused without `--insecure-http` |

The check on grants is in the client library, on the same reading of the members that the grant is made from. A revocation that it has not seen outranks the grant anyway.
The whole grant is refused, since granting the rest with a note would pass unseen in a script.

**Tests.** `an_old_list_does_not_let…`, `a_new_node_in_a_cluster_with_zones…` and `the_api_is_not_served_beyond_loopback…` in `crates/cli/tests`.
