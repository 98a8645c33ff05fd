# A saved edit of a skipped object stayed proposed

A colleague's proposal goes once the device sees its change as a head, or in the held history. A skipped object has no history, so an edit that was followed by another before the next beat stayed proposed for seven days.

Heads alone cannot tell a child of the edit from a concurrent change. Dropping the proposal whenever the heads move would hide unsaved work. Fetching the object would bring content that the device has chosen to skip.
So the device asks a node for the change's place, as `wait_saved` does. It has one such question open in a space, only for an object whose heads have moved since the last answer, and only for the first statement of a line.

A `sync` does not wait for the answer, since a busy object would give it a new question at every beat.

`bundles::a_saved_edit_of_a_skipped_object_is_proposed_no_more` was the expected failure. It now waits a second of virtual time for that answer. `an_unsaved_edit_of_a_skipped_object_stays_proposed…` guards the other side.
