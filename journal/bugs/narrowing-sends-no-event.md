# Narrowing and leaving send no event, and `fetch` answers wrongly beside them

**Found by** models testing the library, the clients, an app, and a record of requests.

**Symptom.** A screen kept by events went on showing objects whose content had been dropped. A `fetch` waited out its time after its type was deselected, or answered with a skipped object and no value.

**Cause.** A change of selection wrote one note for the type in the log of `changed`, and told nothing. `fetch` waits for an event, and read the object only after it had seen it present.

**Fix.** A type that is selected, deselected or dropped for damage has all its objects told, 1,024 in a turn (`selection/telling.rs`). An event for a whole type would be cheaper, but apps that follow the manual would not know it. A type too large for the event log gives `missed`. Leaving gives every earlier cursor `missed`, and tells the observer that the link is down. `fetch` and the list of conflicts check the state of what they have read.

**Tests.** `reads::cases::narrowing_and_widening_tell…` and the property test in `reads`; in `crates/device`, `narrowing_ends_a_fetch…`, `a_fetch_beside_an_unpin…` and `a_reader_of_events_is_told…`.

**Cost.** A change of selection scans the type's index once in the background. A widened object is told twice: as pending, and as present.
