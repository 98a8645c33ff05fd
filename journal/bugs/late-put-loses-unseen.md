# The newest row loses to older puts, with no conflict

**Found by** a model testing writes.

**Symptom.** An offline laptop put *closed* and then *open*. Later the office put *closed*, and that was saved. Once the laptop connected, 40 of 40 orders were open, with no conflict.

**Cause.** The office's put is a twin of the laptop's first, and whoever has seen a put counts as having seen its twins. A late first put of an earlier row lost in the same way.

**Fix.** Such a put is a side of a conflict if its time is after that of the put that has overwritten it. Values and ids are as before. An edit still overwrites it in silence.

**Cost.** An importer that is offline and behind its source shows a conflict too, until it takes the next step offline or somebody writes that field. [Nothing tells the two apart](../puts-and-conflicts.md). A clock that is behind by more than the time between the two puts still hides the conflict.

**Tests.** `names::promises` in `crates/sim`, whose random histories now check this; `writes/saved_put_of_a_device_in_step_loses_unseen_to_older_puts`.

**Later.** [Since 0.11.0 no clock decides this](put-loses-a-field-once-its-importer-has-ended.md).
