# A change of the map never ends

**Found by** a model testing changes of the map.

**Symptom.** It went on for as long as photos came. Beside an owner that was full or could not dial, it stuck past the fence, and so did all later ones.

**Cause.** A step ended only at an instant when no payload was lacking. The ailing owner was heard, so nobody missed it.

**Fix.** A node notes the log's end when it has read all for a step, anew at each stage and start, and waits for the payloads before that. Past the fence, one that has been unable to write, or to reach two old owners, for 30 s declares itself away.

**Wrong guess.** That such a node reaches no party at all. It reached the new node.

**Left.** A change still waits past the fence while two of a space's new owners are dead or full.

**Test.** The cases `reshaping/change_never_ends…` and `reshaping/…wedges_add_node…`.
