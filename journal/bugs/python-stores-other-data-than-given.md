# Python stores other data than it was given, and raises undocumented errors

**Found by** a model testing as an app.

**Symptom.** `patch({Field.COST: Decimal("1.5")})` wrote the field `Field.COST`. `Content.BYTES` of 1,000 four-byte items stored 1,000 bytes. Wrong arguments raised `AttributeError`, `ValueError`, `struct.error` or `ctypes.ArgumentError`, and a read of 2 GiB panicked.

**Cause.** The path for `Decimal` spelled names with `str`, where `json` has rules of its own. UniFFI's converter takes `len` for a count of bytes, gives lengths 31 bits, and checks few types.

**Fix.** `json` spells every name. Bytes go through a `memoryview`. Every converter that takes an argument raises `TypeError`, `Invalid` or `TooLarge`.

**Tests.** `test_what_is_given_is_what_is_stored` and `test_an_argument_of_the_wrong_type…` in `bindings/python/tests`. The read of 2 GiB has none.
