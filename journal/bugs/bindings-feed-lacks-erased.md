# The bindings' feed does not say what is erased

**Found by** a model testing apps.

**Symptom.** `item.erased` of `Device.changed` raised `AttributeError` in Python, though the manual has it.

**Cause.** `FeedItem` lacked the field, for Kotlin and Swift too.

**Fix.** It has it, at no cost.

**Test.** The case `the_feed_in_python_does_not_say_what_is_erased`.
