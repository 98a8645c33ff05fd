# One named object stops the expiry of other types

**Found by** a model following up leads on real processes. **Fixed.**

**Symptom.** An owner crashed with a first put that only it had logged, and the type got a rule before it was back. Nothing expired in that type, nor in any that sorted after it.

**Cause.** Nodes refuse the cutoff of a type with names, and `cluster expire` gave up a space at its first failure.

**Fix.** It goes on with the other types, and fails at the end with each one's cause.

The type itself expires again once the object is erased. A store notes only that it has had a name, so an owner walks the objects from before the rule, 16,384 for each offer.

**Left.** Until then it waits. Every cutoff covers the period that named objects are in, so it would delete a saved object that no rule lets expire.

**Test.** The case `named_object_of_a_crashed_owner…`. `retention::a_type_expires_once_the_named_object…` in the node.
