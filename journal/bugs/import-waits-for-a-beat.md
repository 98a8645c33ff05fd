# An import on a thrifty tablet waited for a beat

**Symptom.** `an_import_waits_for_no_beat_and_sends_no_held_photo` failed once in CI, on a full machine. That looked like a slow test, but it was not.
In 120 runs, 28 took 30 s and one took 60. The test allowed 30 s for two imports, and one missed beat costs a little less, so it hid 28 of the 29.

**Cause.** The import asked for a read barrier, dropped the answer, and then waited until `seconds_behind` was less than the time since its call.
That age is an upper bound: it includes an estimate of the beat's time on the link. On a quick link the beat that answered the barrier often seemed older than the call, and the next came 30 s later.

**Fix.** The import takes the barrier's own answer. The age serves only when that answer is slow, as in a long catch-up. The test now makes twelve imports, and fails on a single missed beat.
