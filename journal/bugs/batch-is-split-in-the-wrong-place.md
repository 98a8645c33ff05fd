# The cluster saves a part of a batch, or of a sign-off

**Found by** a model testing the clients.

**Symptom.** Of one HTTP batch of 6,000 short puts, 4,183 were saved. And of a create-only device's 15,000 sign-offs in one Rust batch, one was saved without its photo, and 4,077 were refused for good.

**Cause.** A write is split at 64 MiB or 32,768 changes, wherever that falls. The HTTP API bounded only its request, but a put also names each field that it removes.

**Fix.** The split goes before the changes of the object that it would cut. An HTTP batch of puts that may be too long fails with `too_large`.

**Cost.** That bound allows 768 bytes for each record besides its payload, so it refuses some batches that would just have fitted.

**Tests.** `batches::a_long_write_is_split_between_objects…` in `crates/sim`; `puts::a_batch_of_puts_that_would_be_saved_in_parts…` in `crates/cli`.
