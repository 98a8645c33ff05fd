# Unpinning an object that a restore has dropped gives 500

**Found by** a model testing restores.

**Symptom.** `DELETE` of the pin gave `unconfirmed` and logged an error, on a sound disk. The pin was removed, and a repeat gave 404.

**Cause.** The answer shows the object, and any failure to read that after the work was done counted as a fault.

**Fix.** An object that is gone gives 404, as the repeat does.

**Test.** `unpinning_an_object_that_a_restore_has_dropped…` in `crates/cli`, which fails without the fix.
