# A time-out below zero or without end kills a Swift app

**Found by** a model testing the clients.

**Symptom.** `sync(timeout: deadline.timeIntervalSinceNow)` just after the deadline ended the process, and so did `.infinity`. Kotlin threw exceptions that are no `InstepException`, for such a time-out and for text with half an emoji.

**Cause.** UniFFI's converter of durations calls `fatalError` in Swift, and throws Java's own exceptions in Kotlin.

**Fix.** A time crosses as seconds, and Rust judges it for all three languages. One below zero, or not a number, is `Invalid`, as it was in Python. One that is too large has no end. Clamping in Swift would have given the languages different answers.
UniFFI has no setting for Kotlin's text, so `bindings/generate` changes that line.

**Cost.** None. `bindings/generate` depends on one line of UniFFI's output, and the Kotlin test fails if that changes.

**Test.** `ClusterTest.swift` and `ClusterTest.kt`.
