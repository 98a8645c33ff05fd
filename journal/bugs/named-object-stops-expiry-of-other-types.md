# One named object stops the expiry of other types

**Found by** a model following up leads on real processes. **Fixed for the other types.**

**Symptom.** An owner crashed with a first put that only it had logged, and the type got a rule before it was back. Nothing expired in that type, nor in any that sorted after it.

**Cause.** Nodes refuse the cutoff of a type with names, and `cluster expire` gave up a space at its first failure.

**Fix.** It goes on with the other types, and fails at the end with each one's cause.

**Left.** The type itself never expires, even once the object is erased. A store notes only that it has had a name, and counting the live ones takes a walk of its roots.

**Test.** The case `named_object_of_a_crashed_owner…`. `retention::a_type_expires_once_the_named_object…` in the node shows what is left.
