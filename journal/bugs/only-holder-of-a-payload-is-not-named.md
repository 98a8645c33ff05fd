# `replace-node` took the only holder of saved photos, without `--accept-loss`

**Found by** a model testing the core.

**How it showed.** B had no room, so photos were saved on A and C. C died, A and B pledged, and A lost its disk. A rightly waited, but said that it waited for B, and nothing kept the operator from retiring C.
Earlier, B had said that it could restart without C, and could not.

**Cause.** What a node says it waits for came from its pledges alone, which leave the third owner out. A payload can need that owner all the same.

**Fix.** A starting node also names each absent co-owner of a payload that it has found no way to get, and refuses a map without that one. A node that lacks room for a payload does not say that it can restart without its holders.

**Test.** `payloads::lost::the_only_holder_of_a_payload_is_named…` in the simulator's scenarios.
