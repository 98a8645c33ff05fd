# A live query blames the device when its space is left

**Symptom.** A query waits for another result, and the app leaves that space. It usually ends with 404. About one time in five it ends with 503, "the device is closed", although the device runs on.

**Cause,** from reading the code only. Leaving closes the space's SQL database, and a closed database answers with the error of a closed device. The query wakes up and runs again just then.

**Fix.** None yet. The database should know why it was closed.

**Tests.** `left_spaces/live_query_says_that_the_device_is_closed_when_its_space_is_left` in `checks/bugs` is expected to fail. `checks/record` counts such an answer as a known issue, in `rules/strictness.py`. Take that out with the fix.
