# Ctrl-C on a pipe stores the cut-off input

**Found by** a model testing the commands.

**Symptom.** In up to a third of interrupts of `producer | instep put -`, the part read so far became the object's bytes.

**Cause.** Ctrl-C kills the producer too, which reads as the end of the input. The signal counted only once a thread had woken.

**Fix.** The handler sets the flag, and it is tested after the input ends. Nothing in a pipe tells any other death of a producer from its end.

**Test.** `meanwhile::input_that_ends_because_of_ctrl_c_is_not_stored`, which stops the process so that the signal and the end arrive together.
