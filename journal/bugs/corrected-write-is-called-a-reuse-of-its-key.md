# A restored folder calls a corrected write a reuse of its key

**Found by** a model testing restores.

**Symptom.** A folder was copied with a refused keyed write in it. That was discarded, made again with another payload, and saved. The restored copy synced, and answered a repeat of the saved write with `key_reused`.

**Cause.** The object that had come back with the key's tag was looked for only if the refused write had the same payload.

**Fix.** It is looked for behind any refused write.

**Test.** `keys::nor_reused_if_that_write_was_corrected` in `crates/device`.
