# A `PayloadReader` reads after `shutdown`

**Found by** a model testing the library.

**Symptom.** In the bindings, every handle failed with `closed` but this one, which went on reading a folder that was no longer locked.

**Cause.** A reader has its own file, and does not go through the device.

**Fix.** It shares a flag with the device, which `shutdown` sets. A Rust reader is left as it is: it is an open file, whose bytes are checked.

**Test.** `test_a_reader_fails_once_its_device_is_shut_down` in `bindings/python`.
