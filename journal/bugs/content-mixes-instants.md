# An object reads as present and empty while it is deleted or deselected

**Found by** a model testing damage to a device, and a model testing the clients.

**Symptom.** `/content` gave `present` with no JSON, so `export` left the record out or said that it held bytes. `get` wrote `null` over the user's file, with exit 0.

**Cause.** Entry, history and value were read at three instants, and `get` ignored what its second request said.

**Fix.** The history is cut to the heads of the entry or value that goes with it, and read again only if it lacks those heads. Retrying until nothing has changed could starve on a busy object. `get` goes by the content's own state.

**Test.** `meanwhile::content_is_of_one_instant_while_objects_are_deleted`. Its first form, with short histories, passed without the fix: the window was too narrow.
